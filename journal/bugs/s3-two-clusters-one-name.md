# One cluster's export overwrote another's finished one

- **Found by** a model tester who did not write the code.
- **Symptom.** Two clusters exported under one name on object storage. Both succeeded, and the later copies replaced the finished export's parts.
- **Cause.** Only a lock of one process guarded the check of the name.
- **Fix.** An export claims its name by creating a file exclusively before its first copy ([design](../external-files.md)). The lock is gone.
- **Test.** `ExportPublisherTest.commitsOnlyOneOfTwoOverlappingExports`.
- **Cost.** The server must support `If-None-Match` for writes. A commit makes about ten more requests, and an export directory has a hidden `.claims`.
