# Every backup into an append-only bucket was reported as failed

- **Found by** a model tester who did not write the code.
- **Symptom.** The job failed with status 403 after it had written its manifest.
- **Cause.** It deleted its marker after the commit, and let that fail the job. Exports did the same with their drafts.
- **Fix.** `Cleanup.runQuietly` only logs what fails after a commit. The manual lists the permissions.
- **Test.** `ObjectStorageFaultTest.backsUpToABucketThatRefusesDeletions` and `ExportPublisherTest.completesWithoutItsCleanupWhichLaterKeepsTheExport`.
