# A `ParquetDataset` raised a raw `ValueError`

- **Found by** the independent tester of the input.
- **Symptom.** `load_snapshot` failed with an error of Arrow for a `pyarrow.parquet.ParquetDataset`.
- **Cause.** Any object with `read` was taken for a binary file.
- **Fix.** An object with a `schema` is no file, and gets the `InvalidInputError` that lists the accepted types.
- **Test.** `test_refuses_a_parquet_reader_by_name`.
- **Cost.** None.
