# Running sources through the index

The plain search of `transport-26` takes about 1 s per source on 32 cores, and the depot run has 500 sources and 14 s.
[index-contraction.md](index-contraction.md) covers the contraction of one cell and the sweep's order, and
[core-search.md](core-search.md) the replicated search. This entry covers the first two contractions, the lanes and the
result; [index-levels.md](index-levels.md) covers the levels that came later.

Unless stated, the host (32 cores of an AMD EPYC with AVX-512) was shared and had a load average of 45 to 170. Figures
are therefore thread CPU time, from one or two runs, and differences below a third are noise. All runs of one graph gave
the same sums, and on `transport-22` and `transport-26` the first depot's sum is the known one.

## Where the time went

| Version | Graph, 500 sources | Search, core-s | Sweeps and packing, core-s | Stored |
|---|---|---|---|---|
| One level, distributed search (d46dea1) | `transport-22` | 12.7 | 5.0 | 40 MB |
| Two levels, distributed search | `transport-24` | 8.7 | 18.0 | 148 MB |
| Two levels, replicated search (c06ee01) | `transport-24` | 3.0 | 17.4 | 148 MB |
| Better order, only the top graph stored (03b3bfe) | `transport-24` | 2.7 | 13.5 | 24 MB |

`transport-24` has four times the vertices, so the first row corresponds to about 50 core-s of search. The second level
by itself thus gains about 6 times, and replication another 3.

The second level was expected to remove two thirds of the core. On `transport-24`, with four groups, it leaves 22,000 of
157,000 vertices. Groups are ranges of cell indexes, halved as the partitioner halves them, of at most 600,000 core arcs.
Other sizes were not measured. A group is contracted and swept by one worker, so `transport-26`, with 16 groups, leaves
half of 32 workers idle in those phases.

Not built: Bellman-Ford on the core with sources as lanes. A pass would cost about a six-hundredth of a search per source,
but repeated relaxations would far exceed the limit of 1.3 per arc.

## Lanes

One cell of `transport-26` (233,000 vertices, 7.3 arcs each), best of 20 sweeps, summaries and checksums included:

| Sweep | ns per vertex and source |
|---|---|
| 32-bit lanes, AVX-512, 64 sources per pass | 0.8 |
| 32-bit lanes, AVX2, 32 sources per pass | 1.1 to 1.6 |
| 64-bit lanes, AVX-512, 32 sources per pass | 1.7 to 1.8 |
| Scalar, without summaries | 21 |

A pass costs as much as 2.5 scalar sweeps, so one or two sources are swept by the scalar code.

A bound on a cell's distances, such as its longest path of arcs, would be far too large on graphs with heavy shortcuts.
The lanes therefore saturate, and the result proves afterwards that none did; a source that fails is swept again wider.

Tried on the 32-bit loop, in ns per vertex and pass of 64 sources:

| Variant | ns |
|---|---|
| As landed | 48 to 55 |
| Rows aligned to 64 bytes within the array | 44 to 57 |
| A variable stride, so that the compiler emits no pre- and post-loop | 57 to 62 |
| The same, aligned and without the Vector API's bounds checks | 57 to 67 |
| The same stride on an aligned `MemorySegment` | 73 to 102 |
| Roots in the order of a recursive clustering (eb02d3b, removed in 447aa61) | 48 to 49 |

The guess that alignment and bounds checks matter was wrong. Clustering lowers the slots from 12,460 to 9,899 and adds
about 1 µs per vertex to the build. With AVX2 it measured 72 against 97 to 103 ns, so it may deserve another trial there.

## Wave width

`transport-24`, 16 workers: waves of 500, 256, 128 and 64 sources all take 2.7 core-s of search and 13.5 to 13.8 of
sweeps. Waves of 16 take 11.5 core-s of sweeps for only 128 sources, since a pass costs the same with idle lanes. Widths
are therefore multiples of 64, and otherwise follow the 2 s that recovery and fair scheduling need.

## What a result stores

| Encoding, `transport-26`, 500 sources | Per replica |
|---|---|
| Every distance (16 sources take 1.6 GB) | 50 GB, extrapolated |
| The core's distances | 646 MB |
| The top graph's distances | 137 MB, 0.004 bytes per vertex and source |

Three replicas of the core's distances were about 2 s of one disk. The price of the last row is a sweep of the group
before that of the cell in each read; a group has about a sixth of a cell's vertices.

## On a cluster

Eight node processes of four workers, `transport-26`, submit to durable result:

| Version and host | First depot run | Later ones | One source |
|---|---|---|---|
| c06ee01, otherwise idle host, seed 9 | 9.1 s | 6.1 s | 0.89 s, then 0.31 s |
| c06ee01 with the clustering order, load average 105 | 18.1 s | 8.9, 10.1, 8.3 s | 0.74, 0.68, 0.53 s |
| 87b6716, load average 85 | 16.5 s | 7.9, 7.6, 7.9 s | 0.60, 0.36, 0.37 s |

The index has 27.7 bytes per vertex on disk and 70 in memory.

## Roofline

Shares are from a profile of one node in a warm run, which takes about 100 core-s on the loaded host.

| Stage | Share | Limit | What remains |
|---|---|---|---|
| Relaxing the sweeps' arcs | 47% | 524 M vertex passes of 7.3 arcs at 4 cycles, and one mispredicted loop exit each: 7 core-s | About 6 times the limit. It is twice as slow with all cores busy as alone, and 0.2 rows per vertex miss the L2 cache. |
| Summaries and checksums | 9% | 10 operations per vector, 4 per cycle: 1.5 core-s | |
| Top search | 16% | See [search-kernel.md](search-kernel.md) | A third level |
| Extracting, packing and unpacking 290 M core distances | 16% | About 1 ns each: 0.3 core-s | It is scalar, and runs on the groups' workers only. |
| Writing 411 MB | | 0.4 s at 1 GB/s | |

The first run also reads and decodes the index, and runs vector code before it is compiled; nothing warms either up.
An export of 500 sources by 10,000 targets sweeps every cell again. It took 22 s and then 12 s on the loaded host,
against the job's 8 s. The first guess, that one node did all the sweeps, was wrong: each cell goes to a node that stores
it, but the client asked for only 16 at a time. It now asks for 64.
