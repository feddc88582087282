# A depot run that waited for memory blocked one-source searches

**Found by** the independent tester of the fix for [concurrent depot runs](concurrent-depot-runs.md), which made such waits common.

**Symptom.** Beside a long verification, a depot run waited for its share, and searches of one source waited behind it although their memory was free.

**Cause.** No stage could overtake one that waited for memory.

**Fix.** Interactive stages may, until they alone hold the memory that it lacks.

**Test.** `TaskStageTest.runsAnInteractiveJobWhileAStageWaitsForTheMemoryOfALargeOne`.

**Cost.** The waiting stage also waits for the interactive stages that run when the large one ends.

## The top graph's charge

**Symptom.** On `raster-22` and five nodes of 688 MiB, one source waited 9 s for each stage of a verification, and 8 s beside a depot run.

**Cause.** A wave was charged three times its top graph's merge and its groups, however few sources it had: here the whole budget. Without any charge, concurrent searches ended nodes.

**Fix.** An interactive wave is charged for its peak. Beside a wave on the same index it is charged only for its rows and groups, and keeps the top graph's share if that wave ends first.
The cache returns an evicted value that is still in use, so such waves do share one top graph.

| Beside, for 30 s | Searches before | After | Longest wait after |
|---|---|---|---|
| A verification; one client | 4 | 23 | Under 0.5 s |
| A run of 4,000 depots; three clients with one source, and one with 16 | 18 | 77 | About 1 s, for each other |

**Test.** `TaskStageTest.runsAnInteractiveJobWithALargeIndexBesideALargeStage`, `StageSlotsTest` and `WavePlanTest.leavesHalfOfTheBudgetBesideOneSourceWithTheLargestTopGraph`.
The first has a planted share of a wave's own; `NodeStepDriverTest` and `WavePlanTest.chargesAWaveThatSharesTheTopGraphOnlyForItsRowsAndGroups` test the real one.

**Open.** An interactive job still waits if the running stages leave less than it needs. Beside 12,000 depots on one `raster-22`, one source on another waited 2.2 to 3.7 s for each wave, on a busy host.
Both stages do not fit at once, and omitting the charge ended nodes. `TaskStageTest.runsAnInteractiveJobWithALargeIndexBesideALargeStageOfAnotherSnapshot` is expected to fail.
