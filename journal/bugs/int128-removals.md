# `remove_edges` with a Polars Int128 column panicked

- **Found by** the independent tester of the input; a regression of the [check of float32 ids](float32-removals.md).
- **Symptom.** `derive_snapshot` raised Polars' `PanicException`.
- **Cause.** The check converted every column to NumPy, which has no such type.
- **Fix.** A column whose values are all Python integers or `None` is not converted.
- **Test.** `test_removes_ids_of_a_type_that_numpy_lacks`.
- **Cost.** None.
