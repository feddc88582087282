# Exports took the memory of a running job

**Found by** an independent tester of memory and scheduling.

**Symptom.** On a node of 160 MiB, a search failed with `INSUFFICIENT_CAPACITY` beside four slow exports.

**Cause.** Responses had a pool of their own on top of the budget, and were counted as at most a sixteenth of it. The stage was repeated once, beside the same exports.

**Fix.** Responses are charged to the node's budget at their size. A stage waits for running encoders, and plans without the memory of earlier responses. If that is too little,
it ends with `BUSY` and is repeated.

**Test.** `ReadResourcesTest.grantsAResponseNoMemoryThatAStageHolds`, `chargesAResponseAtItsSize` and `MemoryPoolTest.keepsAStageOutOfTheMemoryOfEarlierResponses`.

**Cost.** Fewer pieces are on their way at once if a node's budget, less its stages, is below 384 MiB.

**Open.** A job that needs over 85% of a node's budget fails with `BUSY` if slow exports outlast its 100 attempts.
`JobProgressTest.completesAStageWhoseMemoryExportsHoldForAllItsAttempts` is expected to fail.

**Tried and undone.** Not counting the attempts that end with `BUSY` passes that test. But a job beside exports that never end was then still running after 300 attempts, so it is accepted and stalled,
which the brief forbids. Any finite bound only moves the failure. Waiting inside the stage was rejected after reading the code: a streamed export keeps its reservation to its end,
and a stage keeps its encoders from running.

**Not reproduced on real processes.** On one node with nearly the least memory that admission accepts, a search (330 MiB) and a tree (208 MiB) of `random` at scale 20 completed in their first attempt.
Six exports at 100 KiB/s had been started before each, of which four and one were still running at the end.
