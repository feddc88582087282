# A voter acknowledged entries without its sync mark

**Found by** a reading of the code, and reproduced by the developer of voter recovery.

**Symptom.** A running voter's `sync-mark` was deleted. After a crash that also damaged the end of its log, it recovered with two outdated voters, and a revoked token worked.

**Cause.** `CommitMark` ignored a failed write, which is right only for the commit mark.

**Fix.** A failed write ends the member before the acknowledgement, and the voter rejoins with a new log.

**Test.** `VoterDiskFaultTest.memberThatCannotWriteItsSyncMarkAcknowledgesNothing`.

**Cost.** One rejoin for each such failure.
