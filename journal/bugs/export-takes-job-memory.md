# Exports took the memory of a running job

**Found by** an independent tester of memory and scheduling.

**Symptom.** On a node of 160 MiB, a search failed with `INSUFFICIENT_CAPACITY` beside four slow exports.

**Cause.** Responses had a pool of their own on top of the budget, and were counted as at most a sixteenth of it. The stage was repeated once, beside the same exports.

**Fix.** Responses are charged to the node's budget at their size. A stage waits for running encoders, and plans without the memory of earlier responses. If that is too little,
it ends with `BUSY` and is repeated.

**Test.** `ReadResourcesTest.grantsAResponseNoMemoryThatAStageHolds`, `chargesAResponseAtItsSize` and `MemoryPoolTest.keepsAStageOutOfTheMemoryOfEarlierResponses`.

**Cost.** Fewer pieces are on their way at once if a node's budget, less its stages, is below 384 MiB.

**Slow downloads.** A job that needs over 85% of a node's budget still failed with `BUSY` if slow exports outlasted its 100 attempts. From its tenth attempt, a stage now
reclaims their memory: the node ends its reads with `BUSY` or cuts them, and their clients resume later or elsewhere. Server-side exports keep their share, at most an eighth.
`MemoryPoolTest.reclaimsTheResponsesThatHoldTheShareOfAStage` and `LongReadTest.endsASlowDownloadWhoseMemoryAJobReclaims` replace a test that injected 100 refusals
into the scheduler, whose bound remains. In a build whose stages claimed twice their share from the first attempt, four stalled downloads were cut and resumed with the same bytes.

**Tried and undone.** Not counting the attempts that end with `BUSY` passed that test. But a job beside exports that never end was then still running after 300 attempts, so it is accepted and stalled,
which the brief forbids. Any finite bound only moves the failure. Waiting inside the stage was rejected after reading the code: a streamed export keeps its reservation to its end,
and a stage keeps its encoders from running.

**Not reproduced on real processes.** On one node with nearly the least memory that admission accepts, a search (330 MiB) and a tree (208 MiB) of `random` at scale 20 completed in their first attempt.
Six exports at 100 KiB/s had been started before each, of which four and one were still running at the end.

**The whole chain.** Two reviewers found those tests less strict, since none ran a job to its tenth attempt. `JobTypeRegistrationTest.completesAJobWhoseMemoryAStalledDownloadHolds` now does, on a whole node, beside a download that never ends.
