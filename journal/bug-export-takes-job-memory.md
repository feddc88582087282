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
