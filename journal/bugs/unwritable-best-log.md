# An unwritable voter with the longest log blocked the recovery

**Found by** a reading of the code, and reproduced by the developer of voter recovery.

**Symptom.** All five nodes were killed while the leader had entries that no follower had. It restarted with a disk that failed every write.
Four intact voters elected no leader until that disk accepted writes again.

**Cause.** Only a holder of the best log starts a recovery. This one could not seal itself, so its log was never among the sealed ones, and the others kept waiting for it.

**Fix.** A survey reports a failed seal. `RecoveryRules.proposeRecovery` then chooses the source among the other voters, as if that one were absent,
unless its log records a commit that they lack. The decision after the seal, on which safety depends, is unchanged.

**Tests.** `TornWriteTest.recoversWithoutAnUnwritableVoterThatAloneHasTheLastWrite`, `VoterDiskFaultTest.waitsForAnUnwritableVoterThatAloneHasACommit`.

**Cost.** One more field in a survey, which earlier nodes ignore. If fewer than three of the other logs are originals, they still wait,
[as beside an absent voter](copied-logs-block-recovery.md).

**Later.** This fix was [replaced](voter-change-blocks-recovery.md): the others now recover from that voter's log.
