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
`ForestOptions.combinesCandidates = false`, which also keeps the edges that close cycles on a worker.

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

## Limits

The undecided edges are not held under the memory budget. A graph with neither locality nor hubs keeps
nearly all its edges, at an estimated 250 bytes each at the peak of the first round.
