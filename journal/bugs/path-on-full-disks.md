# `path` failed on full disks

**Found by** a review of the code, and reproduced by a developer with a zero-weight grid of 2.25 million vertices in 256 MiB.

**Symptom.** A route that was found with free space was `UNAVAILABLE` on a full disk, although a full cluster must still serve reads.

**Cause.** The queue of a [zero-weight region](path-refused-in-zero-weight-region.md) had only its spill file beyond 3% of the budget.

**Fix.** If the file cannot take a page, the store reserves memory for responses instead, up to a quarter of the budget. That holds a queue ten times as long.

**Test.** `ReadResourcesTest.spillsToTheMemoryForResponsesIfTheFileFails`.

**Cost and limits.** Downloads on that node may wait for the route. A queue that fits neither that memory nor any node's disk still fails with `UNAVAILABLE`, and names the spill file.

**Open.** That breaks the promise that a full cluster serves reads. `PathTracerTest.findsRouteInZeroWeightRegionBeyondMemoryLimitOnFullDisk` is expected to fail. A fix would keep only the search's frontier, and repeat the search to recover the route; it was not tried.
It was not reproduced on a real node: in 96 MiB, the grid of 2.25 million vertices completed, and the command for one of 7.3 million had not ended after 300 s on a busy host.
