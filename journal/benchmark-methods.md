# What each benchmark measures

The workloads and checks of `bin/benchmark` in detail, as of 0.3.0. [Performance](../docs/performance.md) has the results.

It starts a temporary cluster with the options of `cluster start`, loads the graph once, and runs the jobs and then the
peers `--repeats` times, alternately. A job's time is from submission to completion, as the client sees it; the first
repeat includes JIT compilation. A peer's time is the one that it prints, without loading; for GAPBS, the mean of
`--gapbs-sources` depots is multiplied by the number of sources. The peers' answers are not checked, and of their graphs only
GAPBS's edge count is.

`--model` selects one of the generator's shapes, each with 2^scale vertices and three to five times as many edges.

| Shape | What it stands for |
|---|---|
| `transport` | Roads in three speed classes, with rail, sea lanes and eight hubs |
| `float` | The same with 17-digit weights, as OpenStreetMap tools compute them |
| `raster` | A cost surface with uniform regions, as for fiber or sea routes |
| `layers` | Two modes with transfers, ties and edges of weight 0 |
| `express` | Links of up to 48 steps, and weights over eight orders of magnitude |
| `skips` | Services that skip stops |
| `flights` | `transport`, where one vertex in 100 has a link to anywhere |
| `terminals` | `transport` with thousands of medium hubs |
| `free_zones` | Tolls on a lattice, with three large zones of weight 0 |
| `random`, `kronecker`, `attachment` | No locality: without hubs, with a power law of degrees, and with one that has no degree below 4 |

| Job | Measures |
|---|---|
| `depots`, `one-source`, `no-index` | `--sources` depots (500); the first depot; `--no-index-sources` depots (16) on the full graph |
| `mst` | The tree |
| `reads` | The latency of 1,000 sequential `distance` requests, and then of 100 `path` requests |
| `skewed-reads` | Requests per second of 40 and then 400 clients that read without a pause during depot runs, for 10 s each, and the runs' slowdown. Depots and 2,000 targets follow Zipf distributions, and every fifth request is a `path`. Each answer is compared with the table |
| `tables` | The table of all depots by 10,000 random targets, and every vertex's nearest depot, each into a synced Parquet file. The oracle's depots are compared at all targets |
| `export` | Rows per second into synced files, over at least one source: 64 Mi rows as CSV and as Parquet to the client, and 256 Mi rows as Parquet on the nodes |
| `analysts` | Depot runs for 30 s beside 40 users of one-source jobs, the k-th of whom waits k seconds on average between jobs, and a script that overfills its queue once. Reports the time until a job starts, completes or is refused |
| `priority` | Three depot runs of high priority, beside six jobs without the index and a load of the same size |
| `concurrent` | The time until 40 depot runs that were submitted together are complete |
| `pause-worker`, `pause-leader` | The depot run with one machine paused from half of the fault-free time until the job is complete |
| `kill-worker`, `kill-leader` | The depot run with one machine killed after half of the fault-free time; repeated if it completes before the kill |

`bin/benchmark scale-failures` prints the counters of the scale failures
with each optimization on and off.

Every run is checked outside the timed part, and a wrong answer ends the benchmark with exit code 1. A seeded sample of
`--oracle-sources` depots is compared with sequential Dijkstra, and the tree's totals with Kruskal. `verify` checks
`--verify-sources` more depots and the tree, and all summaries must equal those of earlier runs. The oracles hold the
whole graph and read only rows of two integer ids and a weight, below any header; for other inputs pass `--oracle-sources 0`, with
`--expected-distance-sum` and `--expected-forest-weight` if they are known.

## A night and a working day

```
bin/benchmark night --scale 26 --seed 7 --nodes 8 --memory-per-node 8g
bin/benchmark day --edges roads.csv --directed --nodes 8 --rate 20
bin/benchmark --build OTHER_CHECKOUT night --scale 26 --seed 7 --nodes 8 --memory-per-node 8g
```

Both load a base, wait for its plans (`base_planning_s`), and time derivations of it. Dijkstra runs at the end, when a temporary cluster has stopped. The last line of the output has `name=value` pairs, such as
`refresh_s` and `p95_local_s`. `--build DIR`, as the first arguments, takes the client and the nodes from another built checkout,
so that two builds can be timed alternately on the same changes. The two commands therefore call only methods that both builds have.

Districts are squares of the generator's lattice. In files, `layers` and the shapes without locality, they grow by breadth-first search, so the client must hold those graphs.

**`night`** derives each of `--nights` (3) snapshots from the one before. A night gives 90% of the edges 0.9 to 6 times their weight in the base, and
closes 20. Four fifths of a factor's logarithm are common to a district of about 16,000 vertices. The time runs from the submission to the durable
depot run, and is reported by phase with the nodes' CPU time and the new bytes of one replica. The summary has medians; the first night includes JIT compilation.
`--server-side` skips the upload. The edge count and the weights on one path are compared with the night's changes, and the depots are checked as above, on the changed graph.

**`day`** submits `--what-ifs` (100) changes of the base at random times, at `--rate` (20) a minute, without waiting for earlier ones. Each is timed from its
scheduled arrival until the client has synced its table of all depots by `--targets` (10,000) as Parquet. The run gets these targets if the build can store a table. A refusal or a failure is a miss, and counts as
`Infinity` in the percentiles. Two untimed what-ifs come first, and all but the `--keep` (8) newest are deleted.

| Of ten what-ifs | Change; sizes are log-uniform |
|---|---|
| 3 | Close 1 to 20 consecutive edges of a depot's route |
| 2 | Reduce the weights of 5 to 200 of them by 10 to 50% |
| 1 | Add 1 to 5 links that halve a section of a route |
| 3 | Multiply the weights of a district of 10 to 5,000 edges on a route by 1.5 to 4 |
| 1, reported apart as `scattered` | The same for 400 random edges |

Beside them arrive `--reads` (10) a second, one in five a `path`. The 40 users, and the depots, targets and results of the reads, follow Zipf's law: the base's result is read
most, then the newest what-if's. `--one-at-a-time` runs the what-ifs in turn without reads; `local_indexed_s` is the time until the index is ready.
`--kill worker` or `leader` kills that machine at the middle arrival. After the day, the summaries and table rows of the changed route's depot and one other
are compared with Dijkstra on each changed graph, and every read with its table. The tables stay in `--work-dir` until then.

For a generated graph that no client can hold, run against an existing cluster:

```
bin/benchmark night --scale 31 --changes-dir /import/nights --parts 40 --part 0   # and 1 to 39, on other machines
bin/benchmark night --scale 31 --changes-dir /import/nights --written --server-side --config client.json --oracle-sources 0
bin/benchmark day --scale 31 --config client.json --oracle-sources 0
```

Each node needs one or more parts in an import directory, and the commands need the same `--seed` and `--nights`.
With `--config`, CPU times are `NaN`, and the base stays for the next run as the snapshot `benchmark`. With `--oracle-sources 0`, `verify` checks the depots;
`day` then deletes nothing until it has ended, so that no certificate competes with the timed work.

To see where the time goes, run `bin/benchmark sample NODE_PID >FILE` on each machine, and pass all files to `bin/benchmark timeline --phase NAME=START/END`, with
instants from the leader's log. Per phase, it prints when half, 90% and all of the machines had used 98% of their user time, and until the 90%, the shares of that time, the kernel's, stolen time and waiting.

## Other commands

```
bin/benchmark node-scaling --node-counts 8,64,250,1000 --scale 22 --kill-machines 2
```

`node-scaling` runs the same graph, depots and tree on local clusters of one-thread nodes, with the same checks, and prints
one column per size. It reports the time of an empty and of an all-to-all superstep; the sockets, threads, memory and
CPU time of the leader and of the other nodes; and the growth of the Raft log. It reads `/proc`, so it needs Linux.
1,000 nodes need about 90 GiB and 27,000 threads.

```
bin/benchmark catalog-growth --jobs 100000
```

`catalog-growth` keeps that many 500-depot jobs of a 600-vertex graph on five nodes of 512 MiB, in 160 KiB of disk
each. It computes four jobs
and copies them: a copy passes through the real control plane and is stored three times, but its distances are not computed
again. It then kills and starts all nodes, times the restart, pages of jobs and a new depot run, verifies a random copy by
certificate, and prints the largest live heap.

```
bin/compare-transfers OLD_CHECKOUT NEW_CHECKOUT [--tls]
```

`bin/compare-transfers` starts one cluster from each checkout, and alternately times 2 GiB of uploads to one node, an export
of 64 sources as CSV and as Parquet through the command line, and the same export as one HTTP response. It first checks that
both exports have the same row count and sum of distances. It needs `curl` and `jq`.

```
bin/benchmark repair-planning --nodes 400 --snapshots 30 --jobs 1200 --parts 10000
```

`repair-planning` fills a real catalog with synthetic nodes and results, loses one machine and then two more, and times
the leader's share of each repair: comparing all nodes' listings, the slowest of five
status counts, and planning. Planning includes listing every copy and applying the moves; no data is copied and no message
is sent. The benchmark fails unless each lost copy is planned once and the groups with the fewest copies come first.

```
bin/benchmark small-heap --model float --scale 18 --sources 1024
```

`small-heap` alternates depot runs on one node of 512 MiB and of 96 MiB, each after a restart, and fails if the ratio of their
CPU times reaches `--max-ratio` (7).
