# An index build was refused in the memory in which the snapshot was loaded

**Found by** a tester, who upgraded five nodes of 128 MiB from fe5e171. The snapshot had 3 million rows with full-precision weights and a reverse weight, 80% of them one-way.

**Symptom.** A reindex was refused, and a derivation's index build failed after 180 s. Both had completed before the upgrade.
A raster of 18 million edges with such weights, newly loaded on the same nodes, could not be reindexed either.

**Cause.** Two estimates had grown beyond what loads size their cells for.

1. [Two edges per row](two-way-rows-estimate.md) were counted, also for one-way rows.
2. [The margin for rasters](accepted-job-exhausts-heap.md) was fitted to sums of one word, for which a load leaves room. It was also added for more words, for which a cell may take the whole budget.

**Fix.**

1. If a job might not fit with two edges per row, its submission has the holders count the edges of each cell. That covers index builds, verifications and searches without the index.
2. The margin applies to the first word only. A raster with full-precision weights is reindexed without a retry in 107 MiB, the least heap that accepts it.

**Test.** `FootprintTest.countsAOneWayRowOnceIfTwoEdgesPerRowDoNotFit` and `acceptsTheReindexOfTheLargestCellThatALoadPlans`.

**Cost.** Such a submission reads the whole snapshot, once per node that gets one. A derivation's estimate follows its base, so it omits the arcs that the change opens.
An old snapshot whose real arcs exceed a worker's memory is still refused, and needs larger nodes or a new load.
