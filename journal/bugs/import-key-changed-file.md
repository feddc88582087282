# An import's idempotency key ignored a changed file

- **Found by:** the independent trial of the input formats.
- **How it showed:** A server-side import was repeated with its key after the file had been corrected. It returned the first job, whose
  snapshot had the old weights.
- **Cause:** The request's digest covers paths, not content.
- **Fix:** The job records the files' versions (size, times and inode) at its submission. If they differ at a repetition, the node compares
  the content with the fingerprint of the complete job. A queued job has read nothing yet, and files that are gone are no difference.
  Hashing at submission was rejected, since one node would read all files before every import.
- **Test:** `RepeatedRequestTest.keyOfImportRefusesChangedFile`.
- **Cost and limits:** A repetition with other versions reads the files on one node. While the job runs, it waits 20 s and then fails with
  `BUSY`; with a copy of the files per node, that also happens on another node. A client's own retries are exempt.
