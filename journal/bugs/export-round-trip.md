# An exported snapshot did not load as the same graph

- **Found by:** an independent tester, on real processes.
- **Symptom:** `A` and `A ` merged, `NA` and a reverse weight of 1000000 were refused, and 12345678.123456789 became a
  double.
- **Cause:** The loader applied its rules for other programs' files to the export, which did not quote every id that
  they change.
- **Fix:** CSV quotes padded ids and `NA`. In a file with the export's header, a quoted id keeps its padding and no
  weight is a marker. A column `fixed_point` marks decimals without headroom.
- **Test:** `test_export_loads_as_the_same_graph`.
- **Cost:** Every CSV output now quotes these ids.
- **What failed:** Keeping the padding of every quoted id would change the ids of dumps of `CHAR(n)` columns. The digits
  cannot replace the marker column: 12345678.123456789 is also how `%.17g` prints its double.
