# `if_absent` refuses an equal table in other batches

- **Found by** the independent tester of the clients.
- **Symptom.** Python raises `ConflictError` for an Arrow table that equals the loaded one, but has other record batches. Nothing is lost or misread.
- **Cause.** The digest is that of the temporary Parquet file, whose row groups and pages follow the batches.
- **Fix.** At first none was tried, since fixed boundaries change the digest of an earlier release's load. See [the later fix](python-digest-depends-on-batches.md).
