# `snap` crashed on an empty file, and left stale pandas metadata

- **Found by** a model tester who did not write the code.
- **Symptom.** A file without a record gave an `ArrayIndexOutOfBoundsException`. After a second `snap` with another id type, pandas failed or converted the new vertices to the old type. Both were regressions.
- **Cause.** Points have no default columns, so the scanner had none. The entry `pandas` kept the types of the replaced columns, in the footer and in its copy inside `ARROW:schema`.
- **Fix.** A layout without columns is refused before the scanner runs. The replaced columns are removed from both copies of the entry.
- **Test.** `PointTableTest.refusesAFileWithoutARecord`; `test_snap_removes_the_pandas_types_of_replaced_columns`.
- **Cost.** None.
