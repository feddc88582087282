# A reindex failed because an earlier build was deleted

**Found by** the second independent tester of the core, once in a record. Ten clients that reindexed and deleted the builds got it in 6 of 515 requests.

**Symptom.** A reindex of an existing snapshot failed with "job job-586 does not exist".

**Cause.** The snapshot's latest build was deleted between the read of the snapshot and that of the build.

**Fix.** The request starts over, on the same snapshot id, as it now also does if a build was submitted meanwhile. If the build that it has joined is deleted before the response, it returns that build as it was at the join.

**What failed.** A system test with varying delays passed without the fix, so the test scripts the catalog's answers.

**Test.** `JobSubmitterTest` and `LeaderViewTest.returnsAJoinedJobThatIsDeletedBeforeItIsRead`.

**Cost.** None.
