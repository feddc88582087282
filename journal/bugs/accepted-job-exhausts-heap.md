# An accepted job exhausted the heap

**Found by** an independent check of the promises.

**Symptom.** Each job was run in the least heap that accepted it, and at least 136 MiB, since the JVM of a node with one thread and 128 MiB or less may grow. The cells were sized for a larger heap.

| Job | Nodes × threads | Before | After |
|---|---|---|---|
| Reindex of `flights-21` | 2 × 2 | Exhausted 136 MiB | Completes there |
| Reindex of `float-22`; after the fix, of `float-21` on one node | 2 × 1 | Exhausted 150 MiB | Needs 282 MiB, and completes |
| Depot run on `float-22`; after the fix, on `float-21` on one node | 2 × 1 | Exhausted 136 MiB | Needs 202 MiB, and completes |
| Plain search of `kronecker-21` | 2 × 2 | Exhausted 136 MiB | Needs 165 MiB, and completes |
| Plain search of `random-21` | 2 × 2 | Failed in 235 MiB | Needs 342 MiB, and completes |
| `verify` of its distances | 2 × 2 | Exhausted 265 MiB, with only the first cause fixed | Needs 362 MiB, and completes |
| `verify` of its tree | 2 × 2 | A node exited in 329 MiB | Needs 482 MiB, and completes |
| Reindex of `raster-21` | 1 × 2 | Exhausted 152 MiB | Completes there |

Trees completed on seven shapes, and the load and index of `float-20` in 384 MiB with 4 and with 32 threads.

**Cause.**

1. Each worker decodes or contracts one whole cell at a time. The estimates were fitted on small cells and had no term for that.
2. They counted edges only, although vertices and their copies in other cells take most of a search's and a verification's memory on a graph without locality.
3. A verification sized its batches as if they had the whole budget, and what a tree keeps between its passes was in no estimate.
4. A load sized its cells for one word per sum.
5. On equal nodes, a stage that had exhausted the whole budget had no smaller way to run.

**Fix.** A request carries the memory per worker, and `WorkerAllocation` runs fewer workers until it fits; a task stage then runs fewer tasks at once. The estimates follow the
data structures. After an exhausted heap, further attempts have fewer workers, and an index build, a tree or a verification plans for a smaller budget.

**What failed.** Adding an index build's memory per worker to its total refused the reindex of a snapshot on the cluster that had just indexed it; the two peaks do not coincide.
180 bytes per edge of a cell were too few for two words.

**Test.** `AcceptedJobsTest.refusesOrCompletesAReindexInASmallerHeap` and `completesASearchAndItsVerificationInTheLeastHeap`, and `WorkerAllocationTest`.

**Cost.** Some jobs that completed near the old limit are refused, or run on fewer workers. A load of full-precision weights makes more cells if a worker has less than 264 bytes of budget per edge of a cell.
A request in the log may have the field `worker_bytes`.

**Large integer weights.** A cell with a weight of 2³¹ or more takes 12 bytes per arc instead of 8. Assuming 12 for all would raise the estimate for roads by a third, so a load and a derivation
record the size of such cells in the layout, as `wide_cells`. The tests are `AcceptedJobsTest.refusesOrCompletesASearchOnLargeIntegerWeights` and `SnapshotDeriverTest.recordsTheCellsWithWideWeightsThroughDerivations`.

**Rasters.** The build now needs less, and its estimate is the same. A cell's contraction held its recorded arcs with spare capacity, a copy of them and the remaining graph at once, and the compilation of
its sweep made another copy. The groups' stage held each core three times. The arcs are now recorded in blocks and compiled directly, and the graph and the cores are freed after their last use.
The test is `AcceptedJobsTest.completesTheReindexOfARasterInASmallHeap`, whose case exhausted the heap twice before.
A developer who did not write the change reviewed its move from `raster-19` in 112 MiB to `raster-20` in 152 MiB. That alone dropped a failing case, although it added a check for retries.
`completesTheReindexOfARasterInTheLeastHeap` restores the case in the least accepted heap, so the two together are as strict.

The reindex of `raster-19` in three cells still failed in 105 MiB, the least heap that accepted it, and sometimes ended the node in 112 MiB. `ArcLists.pack` held the old and the new arrays, the cell's decoded edges stayed
referenced, and a fifth of so small a heap does not cover the node's own objects. The lists are now packed in place with less spare room, the edges are freed, and the estimate has a margin of a quarter, up to 16 MiB per worker.
Packing in place alone did not help, since shrinking the arrays copies them too. The test is `AcceptedJobsTest.completesTheReindexOfARasterInTheLeastHeap`.

**Old snapshots.** A snapshot of 0.1.0 or fe5e171 has no `wide_cells`, and assuming them would refuse searches that those releases complete. If a search without the index needs more than half of the cluster's memory,
its submission has the holders measure the cells of such a snapshot, or of a derived one. That reads the whole snapshot, once per node that gets a submission. The tests are `FootprintTest.coversTheLargeIntegerWeightsOfAReleasedSnapshot`, `WideCellSurveyTest` and `ReleasedProgramTest.refusesASearchWhoseLargeIntegerWeightsExceedTheMemory`.
