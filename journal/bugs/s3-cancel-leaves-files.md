# A cancelled S3 export left parts under its name

- **Found by** a model tester who did not write the code.
- **Symptom.** After a cancellation during the copies, `NAME/*.csv` was a truncated table, and the name could never be used again.
- **Cause.** The draft was the only record of whose those files were, and the cancellation deleted only the draft.
- **Fix.** The claim of the name lists the parts. Whoever finds a claim without its draft deletes them, unless the name has a manifest: a cancellation, the next export of the name, the leader whose copy failed, or the hourly cleanup.
- **Test.** `ExportPublisherTest.resumesOrDeletesAnInterruptedCommit` and `ObjectStorageFaultTest.deletesThePublishedPartsOfACancelledExport`.
- **Limit.** S3 cannot fence a deletion. Each one follows a check of the claim, but one that the network delays past a whole new export of the name can still delete a part of it.
