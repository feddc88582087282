# Concurrent depot runs ended nodes

**Found by** the second independent tester of the core.

**Symptom.** On five nodes of 688 MiB and two threads, four runs of 500 depots on `raster-22` ended four nodes, and again after each restart. Each run completed alone.
At 105f4ea7 the case still ended a node.

**Cause.** A wave is planned for the whole budget: a third for its rows and a third for the top graph. Neither is reserved, and the leader gave a task stage no share of the memory.
It ran four of them per priority and eight interactive ones, beside any collective stage.

**Fix.** The plan of a wave states its share: three times its rows, or three times its top graph and groups, whichever is more. The leader grants it from the same total
as a collective stage's, with the same order and preemption. The share is at most 1 and the width is unchanged, so a run that is alone neither waits nor is refused.
Shares that add up to a tenth are granted beside any stage. The log entry of the stage holds the share, and a new leader counts inherited stages first.

| Case, on five nodes of two threads and an overloaded host; one run each | After the fix |
|---|---|
| The four runs above | Complete in one attempt each |
| `float-21` in 256 MiB: two runs beside searches of 1 and 16 sources; four runs of three priorities beside two trees | Complete, without an `OutOfMemoryError` |
| `transport-19` in 192 MiB: three runs beside two exports; 40 runs of 8 to 500 depots | Complete in one attempt each |
| The same: eight runs of 500 depots | Complete, and no node exits. The logs have an `OutOfMemoryError`, whose cause was not isolated, and one run took two attempts |
| `float-21` in 256 MiB: three runs beside two exports | A node exits; see below |

**Test.** In `TaskStageTest`, `delaysAllButSmallStagesWhileATaskStageHoldsTheMemory`, `sharesTheMemoryBetweenTaskStagesAndCollectiveStages`, `preemptsATaskStageOfALowerPriority` and
`countsTheMemoryOfAnInheritedStage` fail with the former scheduler. `WavePlanTest.needsMostOfTheBudgetOnlyIfTheMemoryLimitsItsWidth` checks the estimate.

**Cost.** Where memory is short, waves and collective stages wait for each other. So does an interactive search whose share exceeds a tenth: the 16 sources on `float-21` took 10 s, and the one source 0.4 s.
A task stage's `memory_share` in the log, which was 0 unless the stage was exclusive, is now its estimate.

**The exit beside exports** had [another cause](unfetched-responses.md), which is fixed.
