# The second depot run on doubles took more than twice as long

**Found by** the final measurements of 0.3.0: on `float-24`, the second run of new nodes took 6.3 s, against 2.6 s in release 0.2.0.

**Cause.** The second large batch that swept a cached cell of exact sums selected the cell's entry arcs first, which costs more than the sweep itself. The same happened after each refresh, restart and eviction, and in the second inbound run.
The suspects had been the JIT compiler and the collector. On nodes without the optimizing compiler, the selection also ran its vector kernels, which allocate there.

**Fix.** The selection is [idle work](../entry-arcs.md#idle-work), for which no job waits, and nodes without that compiler skip it. The second run takes 2.4 to 2.6 s.

**What failed.** A filter in every pass, instead of a selection, gained at most a tenth. Idle work on a depot run's unused threads slowed that run.

**Tests.** `EntryProgramTest` requires that three batches compile nothing, in both directions, and compares the entry programs' results with Dijkstra's. `IdleExecutorTest` covers the pauses and the memory.

**Cost.** The build of a load of doubles takes about 8% longer, which its first run returns. A node that is never idle keeps sweeping all arcs, which takes about 1.4 times as long as with entry arcs.
