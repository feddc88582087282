# A load in half of the memory

Every job should complete in 32 bytes per edge. A load needed a budget of 46, a heap of 57, and did not spill
([load-cost.md](load-cost.md)). The host was shared, at load averages of 50 to 220, so its times say little.

## What was live

Bytes per edge at four edges per vertex, computed from the structures of `transport-26`. Each row is one change.

| Phase | Structure | Before | After | Change |
|---|---|---|---|---|
| Parsing | Rows | 25, then 33 | 8, or on disk | Each chunk is bit-packed when it is parsed |
| Dictionary | Table while it grows | 16 | 8 | 256 segments grow one by one |
| Partitioning | Arcs | 16 | 8.8 | 35 bits instead of 64; parallel input edges count up to 7 |
| | Edges with handles | 9 | 9, or on disk | The store |
| | Ids, degrees and loads | 6 | 1 | Ids wait in the store; one array is degrees and then loads |
| | Labels and their copies | 4 | 2 | Converted in place |
| | Lookups of all vertices at once | 8 | A tenth of the budget at most | Slices |
| Assembly | Edges of unbuilt cells | 12 | 12, or on disk | The store |
| | The cell being built, per edge of it | 80 | 45 | Ends are decoded as `int`, and columns are replaced one by one |

The plan was to avoid spilling. Packing alone leaves about 27 bytes per edge while partitioning, against a budget of 25.6,
and float64 weights or 63-bit edge ids add 8 each. So everything that is only read in order goes through one store, which
has the rest of the budget and writes the excess to an unlinked file. Its pages have 64 KiB: G1 rounds an array above half
a region up to whole regions, which would waste up to half of each column.

Not built: several passes over the edges, each of which builds the arcs of a part of the vertices. It repeats the decoding,
and the packed array gives the same peak in one pass.

## Graphs without locality

From reading the code, the old estimate was wrong for them. The refinement listed and sorted every cut arc before it
found that it could gain nothing, and a worker resolved the ghosts of all its cells at once; each takes about 100 bytes per
edge when nearly every edge is cut. Such a graph is no longer refined, and ghosts are resolved one cell at a time.

## The index build failed next

`transport-24` on 32 workers loaded in 32 bytes per edge, and its index build ran out of memory: with three cells per
worker, one cell's contraction needs more than the budget. On 8 workers, with nine cells each, it completed. The load now
makes cells small enough for 200 bytes of budget per edge of a cell, which changes nothing above 67 bytes per edge.
With 256 cells instead of 96, every job on those 32 workers completes.

## Smallest heaps

Scale 22 on two nodes of two workers, in heaps of 28 bytes per edge, the least that admission allows:

| Graph | Load | Written to disk, bytes per edge | Later jobs |
|---|---|---|---|
| `transport` | Completes | 36 | Index, depot run, plain run and tree complete |
| The same with text ids | Completes | 180 at first: every pass over the names stored them again. Passes that only read no longer do | The same |
| The same with 63-bit ids | Refused, wrongly: admission took a row for 32 bytes, and these have 43. It now assumes 48, and the load completes | 60 | Index and tree complete; the others were not run |
| `kronecker` | Completes | 32 | Refused: they need a heap of 29. Plain run and tree complete in 30 |
| Uniformly random | Completes | 57 | Refused: most edges are stored twice, so they need a heap of 48 |

The file reuses the slots of released pages, so it is smaller than what is written to it.

A thinned grid with 6.6 million vertices and 7.4 million edges also loads in its least heap, 63 bytes per edge. Its plain run
then ran out of memory. The wave filled the budget with one array of 1.6 MB per cell and source, and G1 gives each of them
two regions of 1 MiB. The estimate now counts such an array as the next power of two, and the run completes.

## `transport-26`

Eight nodes of four workers on 24 cores, from text, one run each, at load averages of 100 to 210. One depot of each run and
the tree were checked by certificate. A node's resident memory exceeds its heap by about 280 MiB, of which an idle node has
about 220, so the heaps are a little below 64 and 32 bytes per edge.

| Heap per node | Peak resident bytes per edge beyond idle | Largest node / mean | Spilled | Load, s | Index, s | 500 depots, s | 16 plain, s | Tree, s |
|---|---|---|---|---|---|---|---|---|
| 1,850 MiB | 60.4 | 1.02 | Nothing | 104 | 65 | 9.4 | 35 | 3.6 |
| 900 MiB | 30.6 | 1.06 | 10 GB written | 98 | 45 | 50 | 53 | 2.3 |
| 900 MiB, again with row-major distances in the index | 30.5 | 1.02 | 10 GB written | 69 | 64 | 71 | 39 | 2.8 |

In the first run with the smaller heap the depot run took 15 waves, and the plain run one wave per source.

At scale 24 the nodes' fixed growth weighs more: heaps of 32 bytes per edge give 37 resident on 8 workers, and 40 on 32.

## The cost with ample memory

`transport-24` from text on a quiet host, 8 nodes of 4 workers, alternately: 23.8, 13.8 and 13.9 s before, and 15.2, 14.8
and 14.0 s after. So the load is 1 to 7% slower, apart from the first pair. In a profile, packing the rows and unpacking them
again takes about 5% of the samples, and growing the table's segments 2%. Rows are packed twice before the dictionary
pass; handing over the parser's buffers would save one.

Writing a packed arc reads its word. Loading the words of 256 arcs first took a random write from 36-49 to 25-36 ns, in a
microbenchmark on the loaded host. In the same one, `RadixSort` ordered 920,000 edges by weight and id in 25 ns each, and
fastutil's `radixSortIndirect` in 115, which is why the load has its own.
