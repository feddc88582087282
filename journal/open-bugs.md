# The open bugs and their tests

Each is a line of the [known issues](../KNOWN_ISSUES.md). Its test is expected to fail, and must fail the same way on every host,
so some show the cause instead of the symptom. The linked entry says what was tried.

## Cluster and clients

| Bug | Test | Note |
|---|---|---|
| [Accepted, then no disk](bugs/accepted-then-no-disk.md) | `AcceptedJobsTest.refusesOrCompletesAFirstSearchWithAnUnusuallyLargeResult` | |
| [Backups of five former voters](bugs/backups-of-former-voters.md) | `ObsoleteBackupsTest.backupsOfFiveFormerVotersFormNoSecondCluster` | The second cluster, not the worker. More than two disks are rolled back |
| [Four intact voters wait after a power loss while a vote moves](bugs/moving-vote-needs-confirmation.md) | `MovingVoteTest.fourIntactVotersRecoverAfterAPowerLoss` | The cost of a rule that prevents a lost commit |
| [Backups of all voters bring back a revoked token](bugs/backups-pass-as-current.md) | `VoterLossTest.refusesARevokedTokenAfterAllLogsWereRestored` | More than two disks are rolled back |
| [A route across a very large zero-weight region on full disks](bugs/path-on-full-disks.md) | `PathTracerTest.findsRouteInZeroWeightRegionBeyondMemoryLimitOnFullDisk` | A store without a file or further heap |
| [Full disks without a reserve](bugs/full-disk-without-reserve.md) | `ExhaustedDiskTest.deletesWithoutAReserveOrPadding` | |
| [A silently damaged copy counts](bugs/slow-scrubber.md) | `DeviceFaultTest.silentlyDamagedCopyStopsCountingBeforeItIsRead` | One node's listing, without a scrubber |
| [A stage that is longer than the time between faults](bugs/stage-longer-than-faults.md) | `JobProgressTest.completesAStageThatIsLongerThanTheTimeBetweenFaults` | Planted faults |
| [Slow near the least memory](bugs/cell-decoded-per-source.md) | `SmallHeapTest.keepsItsBatchCountNearTheLeastMemory` | The number of waves |
| [One source waits beside a large stage](bugs/waiting-wave-blocks-small-jobs.md) | `TaskStageTest.runsAnInteractiveJobWithALargeIndexBesideALargeStageOfAnotherSnapshot` | Planted shares |
| [Demands take more memory than documented](bugs/route-limits-below-documented.md) | `BoundedRoutesTest.sumsFlowsOfManyDistinctVerticesWithinTheDocumentedMemory` | Distinct ids only |
| [Two ambiguous headers of pairs](bugs/ambiguous-headers-of-pairs.md) | `PairListTest.refusesACommentedHeaderOfUnknownNamesBetweenSpaces` and `refusesACompetingColumnWhoseFirstValuesAreWords` | |
| [An export of 0.3.0 does not resume](bugs/old-export-cannot-resume.md) | `ExportPublisherTest.resumesACommitWhosePartsHaveNoClaim` | |
| [Imbalance without the index](separate-machines.md) | `ScaleFailureTest.balancesFewSourcesOnManyWorkers` | The imbalance, not the time on 400 machines |

## Without a test

| Bug | Why |
|---|---|
| [Running voters of a forgotten confirmation are named as absent](bugs/forgotten-higher-generation.md) | It is a limit of that fix |
| [A row with which all files start](bugs/skip-lines-drops-part-rows.md) | Nothing tells it from the header that the option asks to skip |
| [One-way edges that 0.3.0 added](bugs/added-oneway-opens.md) | Their direction was not stored, so no fix is possible |
| [A silent bucket holds up loads](bugs/hung-import-blocks-other-loads.md) | Known from the code only |
| [A link that passes only tiny messages](bugs/slow-link-blocks-recovery.md) | Known from the code only |
| [A connection that closed](bugs/rare-consensus-failures.md) | It was seen once, with no known trigger, and not reproduced |
