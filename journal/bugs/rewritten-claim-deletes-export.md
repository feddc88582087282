# A delayed cancellation deleted the parts of the next export

- **Found by** a model tester of the [revocation's marker](retried-delete-breaks-export.md), who did not write it, with three timed delays of S3 requests.
- **Symptom.** `_SUCCESS` and nine parts of a finished export were deleted.
- **Cause.** The cancellation looked for a manifest before it wrote its marker, and afterwards only compared the claim's version. The cancelled commit had written the same claim again, with the same ETag.
- **Fix.** After its marker, it also checks that the name has no other claim, and then that it has no manifest.
- **Test.** `ExportPublisherTest.keepsAnExportThatWasCommittedBeforeACancellationBeganToDelete`.
- **Cost.** Two more requests for a cancellation that deletes parts.
