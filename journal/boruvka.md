# Borůvka: where the edges are decided

All figures come from one 32-core host that other work shared (load average 13 to 45), with the workers as
threads of one JVM (ParallelGC), parts in memory, and nothing made durable. "CPU" is the sum of the worker
threads' CPU time in a warm JVM, decoding included; it is steadier than wall time. The graphs are seed 1,
which was also the tuning seed. Scale-22 runs use 8 workers and scale-26 runs 32. No peer was run.

## Roofline

These are estimates. A stored edge costs four unpacked columns (about 1 ns each), two finds in a table that
fits the L2 cache (4 ns each), and a mispredicted branch for every fourth edge: about 14 ns, or 3.7 s of CPU
for transport-26. An edge that enters a distributed round measured about 1 µs (hash tables on both sides,
candidate, pointer jumping, reply). So the design question is how few edges remain undecided.

| Graph | Cells, hubs, cut edges | CPU | ns per edge | Wall | Bytes sent |
|---|---|---|---|---|---|
| transport-26 | 288, 8, 0.77 M | 8.1 to 8.9 s (decoding 2.3) | 31 | 0.57 to 0.75 s | 49 MB |
| kronecker-26 | 249, 323,915, 39 M | 22.0 to 22.6 s (decoding 3.9) | 83 | 1.49 to 1.70 s | 560 MB |

Transport is 2.2 times the estimate; `findRoot` and its loop lead the profile. On Kronecker, 0.25 to 0.34 s
of the wall time is garbage collection, and the cells were cached between their two reads.

## Changes, each by itself

| Change | Graph | Before | After |
|---|---|---|---|
| Cut edges joined by halves | kronecker-26 | 66.5 s CPU, 2,274 MB | 26.9 s |
| | kronecker-22 | 2.2 s, 76 MB | 1.1 s, 27 MB |
| | transport-22, 26% boundary vertices | 3.2 s, 135 MB | 2.2 s, 84 MB |
| Hub levels | kronecker-22 | 1.54 to 1.65 s, 62 MB | 1.03 to 1.05 s, 27 MB |
| Hub levels, before the halves | kronecker-22 | 2.7 s, 95 MB | 2.2 s, 76 MB |
| | kronecker-26 | out of a 28 GB heap | completes |
| Base case at 4,096 components | transport-22 | 56 supersteps | 26 |
| No row for a cut edge that starts at hub 0's label | kronecker-26 | 21.7 to 22.3 s | 22.0 to 22.6 s |

The same code measured 26.9 s and 22 s on kronecker-26 under different host load and JVM flags, so compare
within a row only.

**Cut edges.** The first design (commit 29c38f5) read only primary copies and treated every boundary vertex
and ghost as undecidable. It needed no extra exchange, but on Kronecker half of the vertices are boundary
vertices, and nearly every cut edge reached the rounds. A cell does see all edges of its boundary vertices,
so now a set stays decidable until the pass meets its first cut edge, and each cell supplies the label of its
own end of that edge.

**Hub levels.** A Kronecker cell mirrors most hubs but has few edges of each, so it finds few cycles. Exact
bottleneck keys per hub would need an all-reduce of 5 MB per iteration; six bitmaps of 40 KB were built
instead. A wrong guess: a test expected a gain on kronecker-13, and got 1%; the levels act only where there
are many more hub-to-hub edges than hubs.

**Deferred rows** gained no time. They stay because such an edge waits in 16 bytes instead of 40.

**Base case.** At 32,768 components transport-22 needs 6 supersteps, but an operand then has 1.3 MB at every
level of the barrier tree, against 160 KB. That was not measured between machines, so the smaller bound stays.

## The giant component (F3)

Edges never move. A worker sends one candidate and one pointer query per component, so an owner receives at
most one record per worker for it: 31 KB at 1,000 workers. A reduction tree for popular components was
therefore not built. The workload has 2.1 M vertices and 6.3 M edges; half of the vertices merge in the
first round and keep a quarter of the edges. There are 64 workers and 229 cells. "Off" is
one candidate per edge, with the edges that close cycles on a worker kept.

| Weights | Remedy | Receive imbalance | Work imbalance | Bytes sent |
|---|---|---|---|---|
| Distinct | on | 1.14 | 1.10 | 548 MB |
| Distinct | off | 18.6 | 6.4 | 1,243 MB |
| All but 100 tied | on | 1.14 | 1.10 | 524 MB |
| All but 100 tied | off | 18.2 | 6.4 | 1,172 MB |

Kronecker-26 on 32 workers has a receive imbalance of 1.32. Transport-26 has no round of 1 MiB per worker.
`ForestBalanceTest` asserts both sides on a small version.

## The first run in a JVM

Threads that run the same profiling (tier 3) code contend on its counters until C2 replaces it. On
kronecker-22, with the first design, the first run took 24 s of CPU on 8 threads, 14 s on 4, and 2.2 s on one,
which equals the warm time. Lower tier 4 thresholds and notification intervals cut 24 s to 10.6 s at no warm
cost, `-XX:-TieredCompilation` to 9.9 s. Synchronous compilation, more compiler threads and huge pages did
not help. With the lower thresholds the first transport-26 run on 32 threads takes 3.0 s instead of 5.1 s,
which is still five times the warm run. A single-threaded warm-up at node start was not tried.

## F3 on 64 node processes

`bin/benchmark scale-failures`, seed 5, one thread per node, with the real partitioner. The workload now makes the
giant's edges lighter than those between pairs, so that in round 2 nearly every pair chooses the giant. Before that
change, undeduplicated queries raised the small test's imbalance only from 1.50 to 1.83; now it exceeds 2.

| Remedy off | Scale | Receive imbalance, distinct weights | Tied weights | Work imbalance |
|---|---|---|---|---|
| None | 22 | 1.04 | 1.04 | 1.01 |
| Combined candidates | 22 | 23.4 | 23.1 | 3.7 |
| None | 20 | 1.02 | 1.02 | 1.01 |
| Combined candidates | 20 | 23.4 | 1.02 | 3.8 |
| Deduplicated queries | 20 | 1.41 | 1.33 | 1.01 |
| Cycle filter | 20 | 1.02 | 1.02 | 1.01 |

The 1.02 for tied weights at scale 20 is probably a round just below 1 MiB per worker, which the counter ignores; the
work imbalance still shows the failure. The cycle filter does nothing for this workload. A wrong guess: a long chain
was expected to overload its root without deduplication, and measured 1.14. An answer says whether the label is a
root, so only a root's children ever query it.

## Packed cells

Decoding a cell allocated 24 bytes per edge for a single scan that needs the ends of all edges, the weights of a
quarter and the ids of under 1%. The scan now unpacks the ends 4,096 at a time, and a branch-free filter (three parent
steps per end) drops the edges inside one set. CPU times are the best of 6 to 16 runs at a load average of 40 to 100,
and repeat only to about 25%.

| Change | Graph | Before | After |
|---|---|---|---|
| Packed scan, allocation | transport-24 | 1,910 MB | 307 MB |
| | kronecker-22 | 1,310 MB | 430 MB |
| Packed scan, CPU on one thread | transport-22 | 0.47 s; 0.36 s with decoded cells cached | 0.21 to 0.32 s |
| Runs of 4,096 instead of 256 edges | transport-22 | 0.27 to 0.35 s | 0.21 to 0.32 s: within the noise |
| Bounded search for hub-to-hub edges, with longer runs | kronecker-22 | 1.03 s | 0.71 s |
| Owners by cell, bytes sent | transport-24, 8 workers | 8.8 MB | 5.9 MB |
| | transport-26, 32 workers | 40.9 MB | 23.5 MB |

The transport profile is now 31% parent steps, 23% finds and links, and 20% unpacking: about 17 ns per edge against
the estimate of 14. On kronecker-26 the parent steps take 19%, and hash tables of the cut-edge join and the rounds
about as much.

None of this shortens a repeated job. On an otherwise idle 32-core host, 8 nodes of 4 threads, transport-26 (seed 7),
submit to complete, one cluster per version:

| Version | First run | Next four |
|---|---|---|
| Decoded cells | 1.77 s | 0.52 to 0.68 s |
| Packed cells | 1.45 s | 0.56 to 0.63 s |

The older version had its decoded cells cached, at 2.7 times the memory. The scan's 4.5 s of CPU are only 0.14 s on 32
cores; the remainder (rounds, commits, 864 fsynced copies) was not broken down, and is the next thing to profile.

## Owners by cell

With owners by hash every round is dense: transport-26 on 400 workers sent 1.07 M frames of 46 bytes. A label is a
vertex address, so its cell's worker can own it. Each round's all-reduce now carries the number of candidates that each
worker would receive that way, and hash owners remain the fallback. The root of a two-cycle must then not be the
smaller label, which would favor low cells. The first replacement compared the owners' own hash, which moved all roots
to low ranks; `ForestBalanceTest` caught it with an imbalance of 3.0.

## Passes under a memory budget

Two designs were considered. Sparsification (the forest of the previous forest plus a batch) needs no new state, but
keeps up to one 256-byte edge per vertex. Passes of ascending weight keep only each cell's union-find and a
hash-partitioned map of merged labels, and were built. Kronecker-22 on 8 workers with 60 MB each takes 332 supersteps
instead of 46, and 3.4 s of CPU instead of 1.1 to 1.4 s.

Kronecker-26 on 32 workers completes in an 8 GB heap (32 bytes per edge, the packed cells included) with 576 supersteps
instead of 63. Its time was taken at a load average above 200 and says nothing.

## Whole jobs

Submit to complete, five runs in order on one cluster of an otherwise idle 32-core host, seed 1, with the forest's
weight checked in each.

| Graph | Nodes | Seconds |
|---|---|---|
| kronecker-26 | 8 of 4 threads | 3.43, 1.57, 1.41, 1.03, 1.01 |
| transport-22 | 12 of 1 thread, on 12 cores | 0.86, 0.43, 0.29, 0.25, 0.24 |
| kronecker-22 | the same | 1.48, 0.87, 0.66, 0.48, 0.43 |

The times fall for four runs, which points to the JIT compiler in each node; a warm-up was not tried. Two kronecker-26
benchmarks that also verified every run did not end within 170 s, against 100 s without verification.

kamsta was built with a small driver that reads the same edge lists, and returned the same forest weights at scale 22.
Its 12 MPI ranks took 25 to 45 s on a host with a load average above 130, which is no basis for a ratio.
