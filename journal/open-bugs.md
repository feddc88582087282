# The open bugs and their tests

Each is a line of the README's [known issues](../README.md#known-issues). Its test is expected to fail, and must fail the same way on every host,
so some show the cause instead of the symptom. The linked entry says what was tried.

## Cluster and clients

| Bug | Test | Note |
|---|---|---|
| [`if_absent` and an equal table in other batches](bug-if-absent-table-batches.md) | `test_accepts_an_equal_table_in_other_batches` | |
| [Accepted, then no disk](bug-accepted-then-no-disk.md) | `AcceptedJobsTest.refusesOrCompletesAFirstSearchWithAnUnusuallyLargeResult` | |
| [Backups of five former voters](bug-backups-of-former-voters.md) | `ObsoleteBackupsTest.backupsOfFiveFormerVotersFormNoSecondCluster` | The second cluster, not the worker. More than two disks are rolled back |
| [A replaced machine and a leader with an outdated DNS answer](bug-rebooted-machine-keeps-listening.md) | `ReplacedNodeTest.keepsTheSuccessorWhileTheLeaderHasAnOutdatedDnsAnswer` | A planted answer |
| [Backups of all voters bring back a revoked token](bug-backups-pass-as-current.md) | `VoterLossTest.refusesARevokedTokenAfterAllLogsWereRestored` | More than two disks are rolled back |
| [A route across a very large zero-weight region on full disks](bug-path-on-full-disks.md) | `PathTracerTest.findsRouteInZeroWeightRegionBeyondMemoryLimitOnFullDisk` | A store without a file or further heap |
| [Full disks without a reserve](bug-full-disk-without-reserve.md) | `ExhaustedDiskTest.deletesWithoutAReserveOrPadding` | |
| [A vote that moves within the last machine](bug-two-votes-on-one-machine.md) | `VoterManagerTest.movesAVoteWithinTheLastMachineWithoutGivingItTwo` | The two votes, not the faults |
| [A vote that moves within a zone](bug-three-votes-in-one-zone.md) | `VoterManagerTest.movesAVoteWithinAZoneWithoutGivingItThree` | The three votes, not the fault |
| [A silently damaged copy counts](bug-slow-scrubber.md) | `DeviceFaultTest.silentlyDamagedCopyStopsCountingBeforeItIsRead` | One node's listing, without a scrubber |
| [A stage that is longer than the time between faults](bug-stage-longer-than-faults.md) | `JobProgressTest.completesAStageThatIsLongerThanTheTimeBetweenFaults` | Planted faults |
| [Slow near the least memory](bug-cell-decoded-per-source.md) | `SmallHeapTest.keepsItsBatchCountNearTheLeastMemory` | The number of waves |
| [One source waits beside a large stage](bug-waiting-wave-blocks-small-jobs.md) | `TaskStageTest.runsAnInteractiveJobWithALargeIndexBesideALargeStageOfAnotherSnapshot` | Planted shares |
| [Slow exports outlast a job's attempts](bug-export-takes-job-memory.md) | `JobProgressTest.completesAStageWhoseMemoryExportsHoldForAllItsAttempts` | Planted errors |
| [The last quarter of an added machine's share](bug-share-lost-at-leader-change.md) | `MovePlannerTest.completesTheLastQuarterOfAShareUnderTheNextLeader` | The planner on a model of the cluster |
| [Imbalance without the index](separate-machines.md) | `ScaleFailureTest.balancesFewSourcesOnManyWorkers` | The imbalance, not the time on 400 machines |

## Without a test

| Bug | Why |
|---|---|
| [A connection that closed](bug-rare-consensus-failures.md) | It was seen once, with no known trigger, and not reproduced |
