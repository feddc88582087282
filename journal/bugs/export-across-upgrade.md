# A download that spanned the upgrade had missing and repeated rows

**Found by** the independent tester of the operator's tools.

**Symptom.** Clients of 0.1.0 that retried through the full stop exited with 0, and lacked up to 39% of the rows. A Parquet file of the Python client was unreadable.

**Cause.** A piece is named by its cell and index, and later builds cut a cell differently. Python resumed a stream at a byte offset, across two encodings.

**Fix.** For jobs of 0.1.0, which are the only ones that can have such a plan, `PlanCells` adds an offset to the cell numbers of a plan and refuses a piece without it.
The current Python client compares the bytes that it skips with those that it has.

**What failed.** A version field in the plan: the released Java client drops fields that it does not know, so all its exports would be refused.

**Limit.** The released Python client asks for the whole Parquet stream again, which no node can tell from a new export. The result is unreadable, not wrong, and the
upgrade steps say to end exports first. `ReleasedProgramTest.refusesOrContinuesAParquetDownloadAcrossTheUpgrade` is expected to fail.

**Tests.** `ReleasedClusterTest.refusesAPieceOfAPlanOfTheRelease` and `test_refuses_to_resume_export_whose_bytes_have_changed` in `test_transport.py`.

**Cost.** None.
