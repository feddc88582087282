# `if_absent` refuses an equal table in other batches

- **Found by** the independent tester of the clients.
- **Symptom.** Python raises `ConflictError` for an Arrow table that equals the loaded one, but has other record batches. Nothing is lost or misread.
- **Cause.** The digest is that of the temporary Parquet file, whose row groups and pages follow the batches.
- **Open.** No fix was tried. Fixed boundaries would change the digest of tables with several batches, so a script that repeats the load of an earlier release would be refused instead.
  `test_accepts_an_equal_table_in_other_batches` is expected to fail.
