# A repaired link still counts as broken, so a job stalls

**Found by** the second independent tester of the operator's tools.

**Symptom.** Of five machines, D reached only the leader A, and E was down. The link of B and C had failed and been repaired. Every attempt still ran on
A, D and one of B and C; the job was unfinished after 560 s and 69 attempts. If that link had never failed, the same network completed it in 1 s.

**Cause.** `Exclusion.peerAddresses` only grows until the exclusion ends, and `HealthMonitor.recheckMachine` tests only the latest peer. That is D, so the
exclusion stays. `Exclusions.removeExcluded` then finds no three connected machines, and always falls back to the oldest exclusions.

**Open.** No fix has been tried. Forgetting each peer that passes a check would also forget links that pass checks but fail attempts.
A candidate is to record when each link last failed, and to ignore the oldest failures until three machines are connected.

**Test.** `ExclusionsTest.triesARepairedLinkIfAllOtherChoicesFail` is expected to fail. It shows the choice of machines, without the leader's checks.
