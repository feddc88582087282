# Former voters form a second cluster with a recognized copy

**Found by** the independent tester of the operator's tools.

**Symptom.** Of five voters, two died and three were drained. After a power loss, one of the three was restored with `cp -a`, and all five started 30 s before the current voters.
They elected a leader, denied a confirmed snapshot and completed a job. Once the current voters had started, every node answered `DATA_LOST`.

**Cause.** `RecoveryRules.decideRecovery` accepts a copy if all voters of the best log respond. The drained nodes respond, but deleted their logs when they were removed.

**Fix.** The drained nodes [remember a later leader](abandoned-rebuild-voters.md), so the recovery waits for most of that leader's voters.

**Test.** `FormerVotersTest.formNoSecondClusterWithARecognizedCopy`.
