# A backup that rsync restored passed as the original log

**Found by** the independent tester of voter recovery.

**Symptom.** Five running nodes were backed up, a job ran and a token was revoked. After `rsync -a --delete` had restored them over the existing directories,
the job's id named a new job. At new addresses, `cluster rebuild` printed `no commit is missing`, and the token worked again.

**Cause.** A copy was recognized only by the creation time of `identity`. That file never changes, so an incremental restore keeps it.

**Fix.** The `sync-mark`, which changes with each acknowledged entry, holds its own creation time. A log whose mark has another one is a copy.

**Test.** `TornWriteTest.incrementalRestoreThatKeepsTheIdentityIsACopy`.

**Cost.** 16 bytes in each mark. `rsync --inplace`, or an incremental restore on a file system without creation times, remains [unrecognized](../../docs/backup-and-recovery.md#restarts).
