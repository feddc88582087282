# A load without a request per edge

The goal was a third of the load's time at 68553c8. **It was missed: the load takes 0.73 of that time on one host, and 0.68 on
16 machines.** [partitioning.md](partitioning.md) has the design that this changes. Unless a run is called idle, the 32-core host was shared
at load averages of 30 to 70, and figures are thread CPU time or counters from one run.

## Roofline

`transport-26` has 265 million edges.

| Resource | Least work | One host of 32 cores | 16 machines of 2 cores |
|---|---|---|---|
| Disk | Three copies of 9.9 bytes per edge, 7.8 GB | About 10 s: one shared disk, which wrote 0.6 GB/s in a test on the shared host | 0.5 GB each |
| Network | About 50 bytes per edge, and 20 for two copies | 40 CPU seconds of loopback | 11 s: in a plain all-to-all the slowest machine sent 104 MB/s |
| Processor | About 12 passes and 12 cache misses per edge, estimated at 0.7 µs | 6 s | 6 s |
| Compiler | 7 to 10 CPU seconds per new node | 70 CPU seconds | Half of one core for much of the load |

The disk cannot start before the first cell exists, so on one host its 10 s add to most of the rest. A third of 41 s was therefore
out of reach there without a smaller snapshot.

## What changed

A profile of `transport-24` on eight nodes had 425 CPU seconds: workers 197, of which 45 were page faults, and the network 44. The
dictionary (430 ns per edge), the routing of edges (365), the arcs (330) and the clusters (290) each sent variable-length records one
by one, and two of them waited for replies.

| Change | Gain |
|---|---|
| An edge moves to the owner of one end, and from there to that end's cell. The cell finds its cut edges in its own vertex table | Routing needs no lookups. With the next row, 283 supersteps with data became 83, and 56.8 bytes per edge 47.5, on 6 workers |
| Ids that fill a range get their handles by arithmetic | Degrees take one superstep of 4.7 bytes per edge |
| Fixed-width records, encoded and decoded in batches of columns | Not measured by itself. With the rows above, 2,306 ns per edge became 1,823 in a new JVM; a second load in it took 1,220 |
| Arcs are appended to buckets and sorted in the cache; contacts between clusters are merged before their graph exists | A graph without locality never builds that graph: `random` takes 1,672 ns instead of 2,518 |
| Buffers are kept from cell to cell, and text is parsed in chunks of 900 KiB | With the rows above, 721 allocated bytes per edge became 217, and a node's peak resident memory 3 to 6 GB instead of 5 to 11 |
| The store's pages lie in slabs that G1 does not copy | With the row above, the collector's threads take under 8 CPU seconds instead of 13 to 102 |
| Dinic's algorithm on the band itself, instead of push-relabel on a built network | 185 ns per edge became 100 (scales 24 and 23) |
| Up to ten workers each try the same bisection | Its critical path fell from 2.07 to 1.11 s |

Sparse and text ids keep the dictionary, now with bit-packed requests. A text id that starts like a marker of a missing value,
such as `N12x`, went through two regular expressions: 15.6 of 65 CPU seconds in such a load.

## Results

`transport-26` from text, seed 613, eight nodes on an idle host, alternately; from the command to its acknowledgment:

| | Seconds | Workers' CPU seconds | Boundary vertices |
|---|---|---|---|
| 68553c8 | 63.8, 41.5, 33.9 | 775, 681, 613 | 609,857 |
| Now, with the checkpoint of the cells | 35.1, 30.3, 28.2 | 434, 417, 404 | 610,660 |

In the last run reading took 3.3 s, degrees 1.7, homes 1.3, arcs 2.0, clusters 3.2, the coarse levels 1.8, refinement 1.3, routing 2.1,
and cells and directory 6.9, mostly beside the disk. In nearly every phase the wall time is twice the first worker's CPU time, also in those without
messages. The guess is that some node is always still compiling that phase; it was not tested.

Generated on 16 machines of 2 cores, before the slabs and the new flow, one run each: 88.9 s before and 60.4 s after. A worker
was busy for about 15 of those seconds. The machines' compilers had used 17 to 25 CPU seconds each by then, and their collectors 2 to 3.

Boundary shares at scale 21 on three workers, after the first four changes:

| | `transport` | `float` | `raster` | `layers` | `express` | `skips` | `flights` | `terminals` | `random` | `kronecker` |
|---|---|---|---|---|---|---|---|---|---|---|
| Before, % | 0.614 | 0.600 | 0.636 | 1.41 | 8.08 | 18.5 | 2.87 | 0.750 | 98.5 | 33.2 |
| After, % | 0.595 | 0.595 | 0.626 | 1.49 | 8.06 | 18.5 | 2.84 | 0.749 | 98.5 | 33.2 |

Over five cell sizes, Bremen's roads have 0.51% (0.54% before) and South Seattle's 1.43% (1.40%). Parallel edges no longer weigh more in a cut.

## Tried and dropped

| Idea | Outcome |
|---|---|
| Keep the compiler from inlining the batch-level methods | 7.1 CPU seconds of compiler instead of 7.2 to 8.1 |
| Less inlining for all code | 5.0 s, but the vector kernels depend on inlining |
| No loop unrolling; default thresholds | 6.3 s each |
| Bands of 5% instead of 8% | A tenth less time, and 3% more boundary |
| Five times the trials per worker | The same boundary |
| The digest in the parser's pass | Not built. The separate pass takes 0.6 s of 28, and hashing first keeps a file that changes during the load from matching |

## Memory

With no weights in the input graph's arcs, the graph of clusters merged in the store, and the dictionary counted apart from the arcs, the model is 16 bytes per edge
instead of 22. `transport-24` loads and is indexed on five heaps of 340 MiB, 27 bytes per edge, which is the share of `transport-31` on 40 machines of 8 GB.
At scale 22 in one heap of 330 MiB, 21 bytes per edge, `transport` with integer and text ids, `express`, `kronecker` and `random` load. `skips` ran
out of memory while gathering its bands, so a border that is too large for the budget is no longer refined.

Twenty million copies of one edge failed because the hub threshold was four times the mean degree, so both vertices and all
edges were in one cell. The threshold is now also bounded by what a cell may hold.

## Uploads

One client of 2 cores sent 400 MB/s once its TLS code was compiled, which took 3 s; plain sockets reached 417. Only fewer bytes help.
Random digits compress to about half, which four bits per byte achieve with one table lookup each. Its gain over a real link has not been measured.
The Python client does not pack.
