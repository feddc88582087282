# A voter with the longest log that could not connect blocked the recovery

**Found by** the independent tester of the operator's tools and of large clusters.

**Symptom.** All five nodes were killed while only the leader had the last entry. It restarted unable to resolve the others' host names.
Four healthy voters elected no leader until it was killed.

**Cause.** Only a holder of the best log starts a recovery. This one answered surveys, but found no majority itself.
The fix for an [unwritable voter](unwritable-best-log.md) depends on a failed seal, which does not occur here.

**Fix.** If a recovery has been possible for 45 s for each node with a longer log, a voter treats those nodes as absent. It does not if any log records a commit
that its own lacks, or if the best log has a later generation or other voters. The decision after the seal is unchanged. The tester's case recovered after 46 s.

**Tests.** `TornWriteTest.recoversWithoutAVoterThatAloneHasTheLastWriteAndCannotConnect`, `VoterDiskFaultTest.waitsForAVoterThatAloneHasACommitAndCannotConnect`.

**Cost.** Such a voter counts among the two that may be rolled back, wiped or absent. In the excepted cases, the others still wait until it is repaired or stopped.

**Later.** This fix was [replaced](voter-change-blocks-recovery.md): the others now recover from that voter's log.
