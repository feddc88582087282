# `if_absent` refused an equal Arrow table

- **Found by** the developers; it was a known issue of 0.3.0.
- **Symptom.** The same rows in other record batches raised `ConflictError`.
- **Cause.** The digest is that of the written Parquet file, whose row groups and pages ended where the batches did.
- **Fix.** Row groups are cut by the number of rows alone, and their chunks are combined before they are written.
- **Test.** `test_snapshot_identity.py::test_accepts_an_equal_table_in_other_batches`.
- **Cost.** One copy of each row group that has several chunks. A snapshot that 0.3.0 loaded from such a table may have another digest.
