# A depot run with the index exhausted the heap

**Found by** the independent tester of scale.

**Symptom.** 500 depots on `raster-22`, on five nodes of two threads and 256 MiB. The accepted job failed as `INTERNAL` without a retry, or three nodes exited.

**Cause.**

1. The merge of the top graph, which reserves nothing, could take a node's whole budget, of which the wave gives a third to rows and half to sweeps.
2. `Gatherers.mapConcurrent` wraps an `OutOfMemoryError` in a `RuntimeException`, which counted as a defect.
3. A retry halved the sources but still replicated the top graph, whose size does not depend on them.

**Fix.** The merge may take a third of the budget; otherwise the wave is a collective stage. Each halving of a job halves that share, down to a twelfth.
`DeltaspanException.isOutOfMemory` searches the chain of causes, for stages, remote calls and HTTP.

**What failed.** A share of one half. Single runs of the case above, on an overloaded host:

| Heap, MiB | Merge per budget | Replicated |
|---|---|---|
| 256 | 0.84 | The bug |
| 512 | 0.41 | Heaps were exhausted and nodes exited; the retries completed the job |
| 688 | 0.30 | Completed without a retry |
| 912 | 0.23 | Completed without a retry |

**Test.** `TopReplicationTest` and `DeltaspanExceptionTest`.

**Cost.** A top graph between a ninth and a third of a node's budget is now searched by distributed Δ-stepping, which can take several times as long.

**A new leader** repeated the attempts that had exhausted a heap, since the halving count was only in the leader's memory. Each further wave also returned to all workers.
The next attempt now commits the count and the workers' memory as `record_backoff`, and the job's later stages start from them, with the whole budget.
The test is `LeaderViewTest.keepsTheMemoryBackoffOfAJobUnderANewLeader`.

**A job with one source** was never halved, so it kept replicating the top graph until it failed. With the index, a job is now halved at least twice, which lowers the top graph's share: `SsspProgramTest`.

**Limit.** The third is fitted to one shape.
