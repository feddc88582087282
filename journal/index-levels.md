# More levels for the index

## Problem

With one level of groups, the top graph grows with the graph: by extrapolation 50 million arcs and 450 MB at 2^31 vertices.
Every node read all groups' parts to merge it, which on 1,000 nodes is 1,000 times about 200 MB. Above 128 MiB the search
became distributed, with about 1,300 supersteps per wave ([core-search.md](core-search.md)).

| Option | Supersteps per wave | Why not |
|---|---|---|
| Distributed Δ-stepping on the first level's result | Over 1,000 | Barriers across 400 machines; it remains for graphs whose top does not fit |
| That graph replicated on some nodes | About 10 | Each reads over 1 GB, and searches 2 s per source |
| **Levels until one group remains** | 10, and 2 per level | Chosen |

The first two rows are estimates; neither was run at that size.

## Design

`CoreSearch` already wrapped any `WaveSearch`, so levels nest. Upper levels have few groups, so a group is shared by up to
eight workers, each with its own blocks of 64 sources. At most 128 workers search the top graph, and read it without the
groups' sweeps.

Results still store what the first level leaves. Storing only the top would be far smaller, but a point read would then
sweep one group per level, with hundreds of thousands of vertices near the top. The first level now has up to one group per
worker, which stores more: 95 instead of 56 MB for `transport-25`.

| Graph and workers | Groups per level | Arcs that each level leaves |
|---|---|---|
| `transport-24`, 8 | 8, 1 | 428,298; 56 |
| `transport-26`, 1,000 | 256, 16, 4, 1 | 6,642,894; 1,493,312; 608,218; 94,424 |
| `transport-22` with 22.6 times the sea lanes, 64 | 64, 2, 1 | 1,042,326; 262,010; 179,798 |

The expectation was that the ports of sea lanes would always remain. In a single group they are interior, and on
`transport-24` only the eight hubs are left. The last row has the ratio of ports to border vertices of `transport-31`, whose
top graph it puts at 4 to 10 million arcs.

The wave of the second row has 500 sources in 20 supersteps, frames of 100 KB and a work imbalance of 1.32. The imbalance
now counts the sweeps' arcs too. Before, it counted only the top search, so the 1.56 of that time is not comparable.

A cluster with at least as many workers as sources runs one wave. The upper levels take as long for 512 sources as for 64,
so two waves would cost more than repeating half of one after a failure.

## The first job

The first wave in a JVM took 29.8 CPU seconds on `transport-24`, and the third 14.6. Decoding the index was 1.7 s of the
difference; the rest was code that had not been compiled. The build now leaves its parts decoded in the cache, and ends with
a wave of 64 sources on two cells per worker. A node that restarts gets neither.

`transport-25`, seed 11, 8 nodes of 4 threads on an otherwise idle 32-core AMD EPYC; three alternating runs with equal
summaries, in seconds. The commits also differ in [the load](load-cost.md) and in other modules, so these are joint gains.

| | 05e4ddd | 6d61f11 |
|---|---|---|
| Load | 29.7, 20.6, 20.9 | 19.3, 17.7, 17.1 |
| Index | 14.3, 13.1, 12.9 | 15.8, 14.5, 14.5 |
| First depot run | 4.17, 3.46, 3.57 | 2.75, 2.63, 2.58 |
| Third depot run | 2.58, 2.09, 2.26 | 2.06, 1.91, 1.79 |
| Then one source | 0.31, 0.35, 0.35 | 0.51, 0.45, 0.48 |

So the index costs 1.4 s more and the first run 0.9 s less. One source became slower. The warm-up has since got a wave of
one source for the scalar code; its effect was not measured.

## The sweep's kernel, again

One cell of `transport-24`, relaxation only, in ns per vertex and 64 sources. Each figure is the best of 40 on a shared
host, in two JVMs, of which the second had no bounds checks. Medians were 55 to 87 and did not separate the variants.

| Variant | Unaligned rows | Rows aligned to 64 bytes |
|---|---|---|
| 64 lanes, as landed | 46, 36 | 34, 38 |
| 32 lanes | 65, 55 | 59, 48 |
| 128 lanes | 36, 41 | 31, 27 |
| An end flag in each arc instead of a counted loop | 53, 39 | 49, 38 |
| Two arcs per iteration, padded | 49, 45 | 44, 34 |

None was kept. Aligned rows of 128 lanes deserve a trial on an idle host; the kernel is 59% of a warm run.

Later: with aligned rows of [256 sources](wide-rows.md), the gain is a third.

## The first job on 400 machines

The first depot run on `transport-31` took 25 s, and the second 12. Up to 128 nodes read the top graph from its three holders, so it was
cut into 128 stripes on different machines (013e751). The first run then took 23.4 s and the next 11.1, so that guess explained little. Its trace shows
3.8 s for loading the groups of the upper levels, and then 5.0 s for the top graph, whose stripes each needed a new connection, one after another.

There are now at most 32 stripes, read at once, and a searcher reads them before the barrier that ends the loading of the groups. On 64 machines,
the two loads of a first run took 1.50 s before the stripes, 1.24 s with them, and 0.81 s now; each is one run on its own cluster. That was not
repeated on 400 machines.

| A warm run there | Seconds | Mean worker's busy time |
|---|---|---|
| Upward searches and the top search | 0.9 | 0.04 |
| Five upper levels | 4.4 | 0.15 |
| The first level: 1,024 groups on 800 workers, 17 GB sent | 2.7 | 0.49 |
| The cells | 2.6 | 1.26 |

At this size the sweeps of the cells are a quarter of the job. The rest is [passing distances down](distance-rows.md) from few workers.
