# An import's key returned its first job for changed files that a load would refuse

- **Found by:** the independent tester of the clients.
- **How it showed:** A Spark directory got a changed part and lost its `_SUCCESS`. The repetition returned the old job as complete.
- **Cause:** Every refusal of the listing counted as input that is gone, also a sidecar file or one missing file beside a changed one.
- **Fix:** The job stores a digest of versions for each imported path, from a listing without the load's checks. Only a path without files is gone. If another path differs and the content cannot be compared, the repetition fails with `CONFLICT`.
- **Test:** `RepeatedRequestTest.keyOfImportRefusesChangedFilesThatALoadWouldRefuse`.
- **Cost and limits:** The job's specification has each path twice. If some paths are gone, a job of an earlier release, or a node with its own copies of the others, gives `CONFLICT` although they may be unchanged.
