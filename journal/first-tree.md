# The first tree on a cluster

A tree runs once a week, so its first run in a JVM is the one that users wait for. It took three times as long as the
third run. The CPU time per thread name (`/proc/PID/task/*/schedstat`, summed over the nodes) and the job's trace show
why. The host was shared, at a load average of 50 to 110, so only CPU times are given.

| Graph, nodes | Run | Workers | C2 | C1 | Network and calls | Collector |
|---|---|---|---|---|---|---|
| transport-26, 8 of 3 threads, after a plain search | First | 16.5 s | 11.2 | 1.3 | 1.7 | 0.2 |
| | Second | 7.2 | 1.6 | 0.3 | 1.5 | below 0.05 |
| kronecker-22, 12 of 1 thread | First | 6.0 | 7.0 | 1.7 | 1.5 | below 0.5 |
| | Fourth | 1.5 | 1.2 | 0.3 | 1.0 | below 0.05 |

Wrong guesses: the cache and the collector were suspected, because the tree was slowest after a plain search. On
transport-24 no node had a full collection, and a second tree after another plain search took 0.31 to 0.35 s against
0.25 to 0.29 s without one. The cache was therefore not changed. Scale 26 was not measured after a search of 16 sources.

## Roofline

A warm tree of transport-24 on 8 nodes of 4 threads, idle 32-core host, takes 0.25 s:

| Stage | ms | Limit |
|---|---|---|
| Submission: HTTP and one Raft commit | 15 | |
| Scan, mean and slowest worker | 65, 85 | 29 at the 14 ns per edge of [boruvka.md](boruvka.md) |
| 29 other supersteps | 85 | about 1 ms each |
| Two Raft commits, dispatch, the wait for the fsynced copies | 60 | |

Only the scan grows much with the graph. Kronecker-22 on 12 cores has 0.09 s of work per worker in a warm run of 0.32 s.

## Warm-up

Every load is followed by an index step, also where no index is built. That step now starts with forests of a sample of
the real cells, so the branch profiles are those of the user's graph. A warm-up at a node's start was not built: it needs
a synthetic graph, and every small test cluster would pay for it. Computing and storing the whole tree at load time would
only move the job.

With four forests of one cell per worker, and nothing else changed, the workers' CPU time in the first tree of
kronecker-22 fell from 6.0 to 2.4 s. With the changes further below as well, on the idle host, alternately, seed 1, three
clusters each, the forest's weight compared in every run:

| Graph, nodes | Version | First tree, s | Third tree, s | Load and index, s |
|---|---|---|---|---|
| transport-24, 8 of 4 threads, after a plain search of 16 sources | 554886b | 0.90, 0.96, 0.85 | 0.26, 0.25, 0.29 | 28.5, 21.9, 22.1 |
| | acf90fe | 0.31, 0.34, 0.29 | 0.25, 0.26, 0.24 | 24.8, 22.3, 22.2 |
| kronecker-22, 12 of 1 thread, 12 cores | 554886b | 1.35, 1.19, 1.21 | 0.66, 0.57, 0.53 | 12.8, 8.4, 7.6 |
| | acf90fe | 0.67, 0.58, 0.68 | 0.33, 0.31, 0.35 | 10.5, 8.7, 9.7 |

On Kronecker no index is built, so the warm-up's 0.3 to 2 s are not hidden; no job waits for that step there.

The first Kronecker tree still had supersteps of 10 to 20 ms without any work: one C2 thread per node occupied every
core, and each barrier waited for a time slice. The compiler's log showed the loops of the rounds, which the small sample
had not taken to their thresholds. CPU seconds of the first tree, kronecker-21 on 5 nodes of 1 thread, one run each:

| Warm-up | C2 | Workers |
|---|---|---|
| 4 forests of 1 cell | 2.25 | 0.66 |
| and thresholds times 0.1, as on nodes of several threads | 2.21 | 0.89 |
| 10 forests of 1 cell, thresholds times 0.1 | 1.50 | 1.19 |
| 12 forests of 1 cell | 0.86 | 0.46 |
| 6 forests of 2 cells (chosen) | 0.84 | 0.47 |

The host had a load average above 200, and the rows with lower thresholds also had three to five times the system time,
so they prove little. The chosen warm-up does three times the work of the one in the previous table. On the idle host it
took 3.3 s of the 28 s of transport-26's index, on 8 nodes of 4 threads. The workers of a node add to the same counters of
the compiler, so nodes of four or more workers keep the four forests of one cell that the previous table timed on them.

## Less work in a warm tree

Workers as threads of one JVM, kronecker-24, 8 workers; the versions ran at the same time on the shared host. The
figure is the median of the last 9 of 14 runs.

| Version | CPU, s |
|---|---|
| Before | 4.48 |
| Hub-to-hub edges sampled from unpacked blocks, five levels, and the base case below | 3.99 |
| and `TopHubFilter` | 3.73 |

The filter was expected to gain 15 to 20%, the share of the parent steps in the profile, and gains 7%: it costs 13%
itself, and the parent steps keep 6%. Transport graphs have no hub levels and do not use it; their CPU time did not
change. What remains is spread widely: the rounds take 29%, about half of it in hash tables.

| All-reduces per hub level | Supersteps | MB sent, kronecker-24, 32 workers |
|---|---|---|
| 3, 3, 3, 3, 3, 3 (before) | 52 | 65.3 |
| 3, 2, 2, 1, 1, 1 | 44 | 65.7 |
| 2, 2, 2, 2, 1, 1 | 44 | 74.0 |
| 1, 1, 1, 1, 1, 1 | 40 | 103.0 |

On 8 workers, five levels (3, 2, 2, 1, 1; chosen) send 49.6 MB against 49.5, four 49.7 and three 51.7.

The base case built a hash table of labels in each merge, and a barrier runs its merges one after another: 11 to 38 ms
for 12 nodes. One more all-reduce now numbers the components first, so a merge is only a union-find, and an operand has no
labels or origins. The bound rose from 4,096 to 16,384 components, which takes transport-22 on 12 workers from 29
supersteps to 19. At 32,768 it takes 9, but a barrier's root may then hold 32 operands of 1 MB, too much for a small node.

## Reduced cells as idle work

Since [cells are unsorted](unsorted-forest.md), a first tree reduces every cell, and a later one finds them in the cache. The warm-up covered only its sample. On `float-22`, one node of four threads on a busy Xeon,
the first tree took 2.0 CPU seconds and the second 0.4, and nearly all samples were in `CellReducer`. So the regression against release 0.2.0 was work, not compilation.

After a load, each worker's cells are now reduced as [idle work](entry-arcs.md#idle-work). There the first tree takes 0.9 CPU seconds and 0.20 s instead of 0.53 s, in one run each.
On eight nodes, `float-24` takes 0.35 to 0.40 s against the release's 0.39 to 0.56 s, in six alternating pairs. The work is moved, not saved: it costs about 0.3 µs per vertex in unused threads, also if no tree follows.

A derived snapshot and a restarted node get no such work, since a tree follows few refreshes. Their first tree is still slower than the release's. Neither are cells that would only be sorted prepared, as they would fill the cache.
