# A server-side export in GeoJSON never completed

- **Found by** a model tester who did not write the code.
- **Symptom.** Each commit reported a missing part, and the job failed after 100 attempts.
- **Cause.** `ExportDirectory` recognized parts by a pattern with two of the three extensions.
- **Fix.** The pattern is built from `TableFormat`.
- **Test.** `ExportDirectoryTest.publishesEveryFormat`.
