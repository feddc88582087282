# Earlier measurements

These figures stood in the manual until [the final measurements of 0.3.0](final-measurements.md) replaced them. The current ones are in [Performance](../docs/performance.md).

A job's time is from submission to completion, with its result on three machines. Lists of times are in run order; the
first includes JIT compilation. `transport-S` has 2^S vertices and four times as many edges, with shuffled ids and eight
hubs; `kronecker-S` is a power-law graph. Figures marked † are from commit 6e87abf or earlier, before the latest changes to the load, the sweeps and the plain search.

[Changed weights](#changed-weights) describes 0.3.0. The sections from [Against release 0.1.0](#against-release-010) to [Other jobs](#other-jobs-on-transport) describe release 0.2.0. All ran on eight nodes
of four workers that share an otherwise idle 32-core AMD EPYC virtual machine. **No peer was timed beside them.** The graphs have seed 9173. One depot of each run
and every tree were checked by certificate. Runs marked ‡ were disturbed: the virtual processors waited for the physical host for 1% to 6% of the time.
[Kept jobs and repair](#kept-jobs-and-repair) is also from 0.2.0. The other sections were measured up to release 0.1.0, unless they name a later commit.

## Changed weights

Release 0.2.0 and commit fabbd647 ran alternately, in three new clusters each (the first ‡).

```sh
bin/benchmark night --scale 26 --seed 6211 --nodes 8 --memory-per-node 8g --nights 2 --oracle-sources 0 --verify-sources 2
```

| `transport-26`, seconds | 0.2.0 | 0.3.0 | Speedup of the median |
|---|---|---|---|
| **First refresh**, from the upload to the durable depot run | 68.3, 53.8, 55.6 | 21.8, 23.2, 19.0 | **2.5** |
| **Second refresh** | 65.5, 59.4, 57.9 | 16.0, 17.8, 19.1 | **3.3** |
| Its upload | 17.6, 8.4, 11.7 | 1.7, 1.6, 4.1 | 6.8 |
| Its derivation | 21.0, 31.5, 24.9 | 3.8, 3.8, 4.0 | 6.5 |
| Its index | 23.6, 17.1, 18.7 | 8.8, 10.5, 8.8 | 2.1 |
| Its depot run | 3.2, 2.3, 2.6 | 1.8, 1.8, 2.1 | 1.4 |
| The base, generated on the nodes, with its index | 69.1, 50.5, 48.4 | 51.8, 40.1, 46.2 | 1.1 |
| New bytes per edge of the second refresh: snapshot, index | 8.7, 7.2 | 1.4, 6.1 | |

`bin/benchmark day --what-ifs 30` submits 20 what-ifs a minute beside 10 reads a second; one depot of each was checked by certificate. These are three runs of c6dd65a8 with seed 6211. In the first, the virtual CPUs waited for the host for 5% of the time.

| p50, p95 | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| Local what-if, from its arrival to its table, s | 3.6, 10.8 | 2.3, 4.8 | 2.1, 5.3 |
| Scattered what-if, which pauses for local ones, s | 28, 28 | 15, 17 | 13, 18 |
| `distance`, ms | 41, 400 | 14, 61 | 12, 52 |
| `path`, ms | 156, 799 | 69, 195 | 57, 178 |

With a worker killed, one run of be6499db, which has no pauses, gave 4.4 and 17.0 s for the local ones.

At commit 69520844, idle nodes answered `distance` in 5.7 ms (p50) and 9.3 ms (p99), and `path` in 27 and 77 ms. In their second day of 20 what-ifs, these were 11 and 110 ms, and 55 and 265 ms.

## Against release 0.1.0

Both commits loaded the same text file of `transport-26`, alternately, into three clusters each. Semicolons separate the clusters.

```sh
bin/benchmark --edges edges.wel --sources-file sources.txt --seed 9173 --nodes 8 --oracle-sources 0 --verify-sources 1 \
    --jobs depots,mst,one-source
```

| Seconds | 0.1.0, commit 68553c8 | Commit ac9ffba6 | Speedup of the median |
|---|---|---|---|
| Load | 63.5; 36.5; 34.9 | 36.6; 31.3; 32.6 | 1.12 |
| Index | 24.4; 26.2; 26.6 | 22.0; 22.0; 21.0 | 1.19 |
| 500 depots, first run | 3.87; 4.40; 3.67 | 3.15; 3.61; 3.41 | 1.13 |
| 500 depots, later runs | 2.85, 2.81; 3.81, 3.63; 2.85, 2.70 | 2.24, 2.21; 2.72, 2.95; 1.80, 1.73 | 1.28 |
| One source | 0.35, 0.28, 0.28; 0.44, 1.84, 0.34; 0.33, 0.29, 0.25 | 0.42, 0.39, 0.31; 0.48, 0.36, 0.31; 0.43, 0.35, 0.25 | 0.94 |
| Tree | 0.65, 0.55, 0.52; 0.85, 0.60, 0.62; 0.83, 0.54, 0.48 | 0.93, 0.58, 0.61; 1.09, 0.64, 0.55; 0.84, 0.51, 0.51 | 0.99 |

In an earlier series of the same kind, the first depot run on `float-22` (seed 9105) took 1.90, 1.93 and 1.84 s instead of 18.3, 17.5 and 17.3 s.
Its index took 7.1, 7.6 and 7.0 s; 0.1.0 built none.

## Shapes

Each shape was generated on the nodes at scale 25, in one cluster.

```sh
bin/benchmark --model SHAPE --scale 25 --seed 9173 --nodes 8 --oracle-sources 0 --verify-sources 1 --jobs depots,mst --repeats 2
```

| Shape | Commit | Index, s | 500 depots, s | Tree, s | Result, bytes per distance |
|---|---|---|---|---|---|
| `float` ‡ | 7a40561d | 31 | 6.3, 4.7 | 0.67, 0.47 | 0.024 |
| `layers` | 9eca272e | 56 | 3.3, 2.5 | 0.55, 0.42 | 0.020 |
| `express` | 7a40561d | 33 | 6.1, 4.2 | 0.72, 0.48 | 0.052 |
| `skips` | 9eca272e | 44 | 6.5, 4.6 | 1.70, 1.00 | 0.053 |
| `flights` | 7a40561d | 26 | 18.6, 16.8 | 0.63, 0.45 | 0.097 |
| `terminals` | 7a40561d | 29 | 34.4, 22.6 | 0.54, 0.37 | 0.18 |
| `random` | 7a40561d | 0.3 | 52.1 for 64 sources | 6.95 | |

The next table has the nodes' CPU time for 500 depots in ns per distance, at commit f04b9180 with `--fault-tolerance 0`. Scale 26 (seed 31) ran once on eight nodes of 11 GB and 32 cores; the figure
is its last run. The smaller graphs (seed 77) ran on two nodes and four cores of a busy Xeon, three times alternately with bd02dd2b, whose summaries were equal.

| Shape | Small graph | At bd02dd2b | Scale 26; its seconds | Stored, sent: bytes per distance |
|---|---|---|---|---|
| `kronecker-22` | 5.6 to 6.0 | 14 to 16 | 20 (bd02dd2b: 49); 9.1 | 0.20, 0.39 at scale 26 |
| `attachment-22` | 8.2 to 11 | 12 to 13 | Ended by a timeout of 50 s | 0.34, 0.29 |
| `raster-22` | 5.8 to 6.6 | 7.0 to 7.7 | 17; 31 | 0.08, 0.29 at scale 26 |
| `raster-20` with doubles | 16 to 25 | 19 to 22 | | 0.19, 0.35 |
| `terminals-22` | 4.6 to 4.9 | 5.7 to 6.6 | | 0.07, 0.08 |
| `flights-22` | 4.8 to 5.0 | 5.0 | | 0.06, 0.21 |
| `random-20` | 50 to 54 | 83 to 90 | | 1.4, 1.0 |

## Other jobs on `transport`

Each benchmark ran once. On `transport-25`, one depot was also compared with sequential Dijkstra, and the runs of `priority` and `concurrent` were checked only by their summaries.

| `transport-25`, commit 7a40561d, `--jobs depots,reads,tables,priority,concurrent,kill-worker,kill-leader` ‡ | |
|---|---|
| Index; the first depot run | 19.8 s; 2.82 s |
| 500 depots by 10,000 targets | 2.27 s |
| Nearest depot of every vertex | 2.36 s |
| Depot runs of high priority, beside six jobs without the index and a load | 4.51, 3.16, 1.29 s |
| 40 concurrent depot runs | 48.3 s in all |
| A depot run, by then warm, with a worker's machine killed; with the leader's | 0.98 s; 1.66 s |

On `transport-26` at commit 9eca272e, 128 depots with `--no-index` took 52.7 s.

## Kept jobs and repair

Both ran once, on the same kind of machine.

| `bin/benchmark catalog-growth --jobs 100000`: five nodes of 512 MiB, three restarts | |
|---|---|
| From the start of all nodes to the first page of jobs | 9.8, 11.5, 9.4 s |
| The slowest of 20 pages of 100 jobs | 41, 92, 174 ms |
| The list of all jobs | 2.2, 2.1, 2.0 s |
| The largest live heap | 81 MiB |

| `bin/benchmark repair-planning`: 400 nodes, 1,200 jobs of 10,000 parts | Comparing listings | Planning | Status |
|---|---|---|---|
| One machine lost | 0.23 s | 0.32 s | 0.038 s |
| Two more lost | 0.08 s | 0.20 s | 0.014 s |

## The fastest peers

Release 0.1.0 ran alternately with each peer, and the distance sums were equal. The peers got huge pages
(`GLIBC_TUNABLES=glibc.malloc.hugetlb=1`) and, on `transport-25`, vertex ids in an order with locality, which was not timed.

| `transport-25`, seed 6203, 32 idle cores | Seconds per source | Ratio of the medians |
|---|---|---|
| GAPBS with one search per core and Δ 50; Wasp with Δ 400 | 0.48, 0.43, 0.46; 0.47 in each run | 1 |
| 500 depots | 0.0044, 0.0027, 0.0025 | 170 |
| The same with 70 s for the load and the index | 0.14 | 3.2 |
| One source with the index | 0.15, 0.16, 0.14 | 3.1 |
| 64 sources, `--no-index` | 0.33, 0.27, 0.26 | 1.7 |

Its tree took 0.34, 0.28 and 0.31 s, and PBBS filter-Kruskal 0.77 to 0.86 s on rows sorted by source. The medians below are from
8 cores of a busy host, seed 6101, where differences under 30% are noise.

| Seconds per source | `transport-23` | `random-22` | `kronecker-23` |
|---|---|---|---|
| The faster of GAPBS and Wasp | 0.38 | 0.30 | 0.23 |
| 128 sources, `--no-index`, 4 nodes | 0.22 | 1.08 | 0.023 |

PHAST on a contraction hierarchy, the likeliest rival of a run with the index, was not measured.

## One host, beside peers

The ratios of this section are against stock builds, and stock GAPBS is three times as slow as [the fastest peers](#the-fastest-peers).

Eight nodes of four workers share a 32-core AMD EPYC virtual machine with 125 GB and one disk. The peers get all 32
cores, and their times exclude loading and durability. Ours and theirs ran alternately; ratios are of medians.

```sh
bin/benchmark --edges edges.wel --sources-file sources.txt --nodes 8 --oracle-sources 0 --verify-sources 2 \
    --jobs depots,one-source,mst --gapbs gapbs/sssp --gapbs-graph edges.wsg --pbbs pbbs/MST --pbbs-graph edges.pbbs
```

| `transport-26`, seed 401 | Seconds | Peer, seconds | Ratio |
|---|---|---|---|
| **500 depots** | 4.18, 2.71, 2.11 | GAPBS, Δ 200: 4.44, 4.66, 4.14 per source | **820** |
| First night: load from text, index, 500 depots | 53.4 + 32.3 + 4.2 | | 25 |
| One source | 0.45, 0.33, 0.32 | | 13 |
| Tree | 0.81, 0.60, 0.61 | PBBS filter-Kruskal: 2.89, 3.07, 3.07 | 5.0 |

With `no-index,kill-worker,kill-leader` added, the second and third repeats run on nodes that have just restarted, whose code is not
compiled and whose caches are empty:

| The same graph | Seconds | Peer, seconds | Ratio |
|---|---|---|---|
| 500 depots | 2.45, 4.08, 3.79 | GAPBS: 3.43, 4.19, 4.02 per source | 530 |
| The same, a worker's machine killed halfway | 3.58, 4.87, 4.54 | | 443 |
| The same, the leader's machine killed | 4.82, 6.11, 6.21 | | 329 |
| 16 sources, `--no-index` | 8.2, 11.3, 10.7 | | 6.0 |
| The same with `--weight-type float64`, without restarts | 16.6, 12.9, 11.1 | The times above, with integers | 5.0 |
| Tree | 0.59, 1.48, 1.31 | PBBS: 3.11, 3.11, 3.01 | 2.4 |

| `kronecker-26`, seed 402 | Seconds | Peer, seconds | Ratio |
|---|---|---|---|
| Load from text; the index step, which only prepares the search and the tree | 45.8; 17.5 | | |
| 64 sources | 5.12, 4.40, 3.58 | GAPBS, Δ 2: 1.42, 2.64, 1.16 per source | 21 |
| Tree | 2.37, 1.63, 1.02 | PBBS: 1.87, 2.15, 2.01 | 1.2 |

- GAPBS's time is the mean of two or three depots per repeat, times the number of sources. It varies with the host: its
  best on this kind of machine is 2.7 s per source on `transport-26`, against which our slowest run without faults is 320 times
  faster.
- GAPBS has no index, hence the first night's row. Our depot run computes every distance but stores only some.
- Four loads of `transport-26` took 47.6, 57.1, 64.1 and 53.4 s, and their indexes 21.0, 35.7, 34.5 and 32.3 s, or 10 to 17 core-µs per
  vertex. The index step includes warming up the sweeps and the tree's code.
- One or two depots of each run and the trees were checked by certificate. All runs agree with each other.

| Other peers, scale 22 | Ours, seconds | Peer, seconds |
|---|---|---|
| Tree, `transport`, seed 403, 12 nodes on 12 cores | 0.39, 0.28, 0.30 | kamsta Borůvka, 12 ranks: 3.92, 3.88, 3.74 |
| Tree, `kronecker`, seed 404, the same | 0.85, 0.61, 0.61 | kamsta filter-Borůvka: 1.83, 1.70, 1.88; Borůvka: 2.67, 2.71, 2.77 |
| 500 depots, `transport` † | 1.70, 1.42, 1.32, after a 4.4 s index | PHAST: 1.91, 1.39, 1.33, after 3,189 s of preprocessing |

PHAST is a 16-lane sweep on 32 threads over RoutingKit's contraction hierarchy, which one thread built on a loaded host.
It got the graph without its hubs, because the build did not finish with them, and its answers were not checked.

## Space

| Per replica | `transport-26` | `transport-31` |
|---|---|---|
| Snapshot, bytes per edge | 9.9 | 11.1 |
| Index, bytes per vertex | 29.4 at commit ac9ffba6 | 27.7 |
| Depot run, bytes per vertex and source | 0.0064 | 0.0053 |

Text ids add about 5 bytes per edge, and sparse 63-bit ids about 2.5. A power-law result takes 0.23 bytes per vertex and source.

Nodes fill the heap that they are given; [sizing](../docs/deployment.md#sizing) has the least. The resident memory below covers a load of
`transport-26` and `--jobs depots,no-index,mst` on eight nodes, beyond that of idle nodes.

| `--memory-per-node` | Peak bytes per edge | Largest node / mean |
|---|---|---|
| Default, 11 GiB | 316 | 1.14 |
| `1850m` | 60.4 | 1.02 |
| `900m`; the load spills, and a depot run is several times slower | 30.6, 30.5 | 1.06, 1.02 |

## Reads and interactive jobs

The same host: `bin/benchmark --nodes 8 --jobs export --oracle-sources 4`, through HTTP. Four depots were compared with
sequential Dijkstra. A build overlapped the start of the first repeat.

| `transport-26`, seed 401 | Two repeats |
|---|---|
| CSV to one client, M rows/s | 35, 42 |
| Parquet to one client, M rows/s | 49, 91 |
| Server-side export, M rows/s | 153, 213 |

On `transport-22`, the second server-side export of 4, 8 and 16 nodes with two workers each wrote 100, 163 to 169 and 254 to 262 M rows/s.
First exports ranged from 71 to 230, and CSV to one client from 13 to 66.

On five nodes with 128,000 edges, the whole command `deltaspan sssp` took 0.53 to 0.90 s and `deltaspan mst` 0.50 to 0.79 s,
over six runs each. The CLI exported 67 M rows of `transport-24` as CSV in 2.15 and 1.80 s, start-up included. †

With 40 analysts during depot runs on `transport-26` (`--jobs analysts`, one run), 88 one-source jobs started after 0.23 s in the
median and 1.79 s at worst, and 32 refusals took at most 0.55 s. The depot run took 2.7 to 8.4 s instead of 4.2.

On the roads of France from cppRouting (0.9 M vertices, 2.6 M edges, 399 depots), with three nodes on three cores of a busy Xeon host, at commit 09300664; four warm runs of each, in turn:

| Work | Seconds |
|---|---|
| Outbound run; inbound run | 0.47 to 0.61; 0.48 to 0.60 |
| Spanning tree; tree over the depots | 0.07 to 0.10; 0.48 to 0.60 |
| Snapping 100,000 points in Python; as a whole command | 1.5 to 1.8; 2.4 to 2.6 |

[Routes and flows](bulk-routes.md) on the same network and on Chicago's, from the same source, with the same nodes and the client on their cores, at commit 883dd885. Each of three runs read a new job on warm nodes.
The routes and flows were checked with SciPy.

| Work | Seconds, as a whole command | In Python |
|---|---|---|
| 34,806 listed pairs with `--routes`, 1.5 M rows; with `--nearest` instead of the pairs | 2.2 to 2.6; 2.9 to 3.1 | 1.3 to 1.6 |
| Flows of Chicago's 2.3 M pairs | 3.4 to 4.2 | 2.7 to 3.2 |
| A table of 399 by 10,000 with `--sum km`; its depot run | 9.7 to 10.4; 1.1 | |

## Separate machines

`transport-31` has 2.1 G vertices and 8.5 G edges. The virtual machines have 8 cores and 32 GB, one node each, TLS and a 2 ms round trip. Their network is an overlay that moves
390 MB/s per machine and takes 2.3 of its cores. Of the 100, a fifth lost over a third of their processor time to their hosts; of the 40, one or two did.
The commands are `night` and `day`, once each, with one depot of each of their results checked by certificate. The other depot runs had equal summaries.

| Work, in seconds | 40 machines, bd02dd2b | 100 machines, 5f314b87 |
|---|---|---|
| Load; index | 173; 55 | 272; 39 |
| Refresh; its derivation, index and depot run | 81; 37, 32, 11 | 55 and 59; 27 and 30, 21 and 22, 8 |
| Warm depot run | 4.3, 3.9, 3.6 | 4.6, 5.1, 6.5 |
| The same while the leader and one more are destroyed; the next run | 4.3; 8.4 | |
| One local what-if with its table | 10.8 to 15.5 | 5.7 to 6.3 |
| At 20 a minute with 10 reads a second: p50, p95 | | 9.8, 14.0 |
| `distance` and `path` beside them: p50; p99 | | 0.04 and 0.25; 0.33 and 1.5 |
| 400 scattered edges | 18.6 | 20 to 27, under that load |
| 500 depots with `--no-index` | | Cancelled at 22% after 233 |

[The journal](where-the-time-goes.md) has each phase and what it waits for. On 400 machines of 2 cores, at 767b457f, the tree took 4.2 and 2.6 s.

## Many nodes per machine

These figures are from release 0.1.0: `transport-26` on 25 machines of 8 cores and 32 GB. The 1,000 nodes had `--threads 1 --memory 512m`, and both clusters gave
the same summaries.

| Nodes | Load, s | Index, s | 500 depots, s | With two machines destroyed, s | Tree, s |
|---|---|---|---|---|---|
| 25 | 27 | 14 | 2.4, 1.6, 1.9 | | 0.7, 0.5, 0.5 |
| 1,000 | 93 | 36 | 8.7, 4.5, 4.7 | 13.6 | 5.5, 3.9, 4.6; 5.8 on the survivors |

On the one host, `bin/benchmark node-scaling --node-counts 8,64,250,1000 --scale 22 --kill-machines 2`, one run per size. †
The host was loaded except for 1,000 nodes, so compare counts rather than times. The 1,000 nodes took 78 GiB.

| Nodes | 8 | 64 | 250 | 1,000 |
|---|---|---|---|---|
| Start, s | 10 | 19 | 34 | 76 |
| Memory of the median node, idle and after the jobs, MiB | 243, 1,467 | 50, 182 | 48, 129 | 47, 66 |
| Idle leader, % of a core | 19 | 31 | 21 | 10 |
| Load, 500 depots, tree, s | 18, 3.7, 0.8 | 28, 4.2, 1.6 | 60, 10, 5.3 | 93, 17, 4.5 |

![Superstep latency, sockets, threads and Raft log size from 8 to 1,000 nodes](node-scaling.png)

## The three scale failures

F1 is one worker doing much of a superstep's work, F2 repeated relaxations and tiny messages, and F3 one owner receiving
a whole component's candidates. On separate machines of 2 cores, with `transport-28` at a0e323ec on 64 and `transport-31` at 767b457f on 400:

| Job | Machines | F1: work imbalance | F2: relaxations per arc | F2: bytes per frame |
|---|---|---|---|---|
| 128 depots with `--no-index` | 64 | 1.41 | 1.17 | 528 |
| Its first batch of 43 depots | 400 | 2.72 | 1.20 | 417 |
| The depot run, in which faster machines take more tasks | 400 | 1.51 to 1.58 | Under 0.001: only the upward searches count | 29,000 to 150,000 |
| The tree | 400 | 1.02 | | |

F3's counter, `receive_imbalance`, ignores rounds under 1 MiB per worker, and these trees had no larger one.
`bin/benchmark scale-failures` provokes each failure on 64 workers. The rest of this section is from release 0.1.0. †

| Failure | Workload | Counter | Optimization off | All optimizations |
|---|---|---|---|---|
| F1 | Hubs of 2 M edges, plain run | Work imbalance | 11.57 without `hub-delegation` | 1.66 |
| F2 | The same, Δ 1,000 times too large | Relaxations per arc | 12.57 without `adaptive-delta` | 1.18 |
| F2 | Medium hubs, Δ 1,000 times too small | Supersteps | 3,225 without `adaptive-delta` | 66 |
| F3 | A giant component | Receive imbalance | 23.4 without `combined-candidates` | 1.04 |

Without an index, 500 depots on `transport-23` (seed 31, commit f04b9180) on 64 one-thread nodes of one host have an imbalance of 1.48, 4.84 scans per arc and block,
1,589 supersteps and 2,101 bytes per frame. Frames are small because a worker has only 131,000 vertices.

When all sources lie in one district, the
imbalance is 3.8. The tree of `kronecker-26` on eight nodes has a `receive_imbalance` of 1.09.

## Cost model

The model was fitted to release 0.1.0, and is now an upper estimate. With m machines and C cores in all, time = work × cost × (m / 8)^exponent / C. The two constants come from the medians on 8
and 64 machines, and the last columns check them on 400.

| Job | Work | Cost, core-seconds | Exponent | Model, s | Measured, s |
|---|---|---|---|---|---|
| Load | Edges | 8.7 × 10⁻⁶ | 0.19 | 197 | 201 |
| Index | Vertices | 18 × 10⁻⁶ | 0.15 | 87 | 90 |
| Depot run | Vertices × sources | 2.7 × 10⁻⁹ | 0.18 | 7.5 | 11.4 |
| Tree | Edges | 76 × 10⁻⁹ | 0.35 | 3.2 | 2.5 to 3.8 |

The exponent is empirical. It covers the slowest of more machines at each barrier, more index levels and smaller frames.
For ten times the graph on 4,000 machines, two limits probably come first. An all-to-all superstep of the load has a frame for each of
64 million pairs of workers, and a phase of the load, which a fault repeats, would take minutes.

## Backups

With 510 MB of `transport-23` and its results, on three cores and one disk of a busy host, a backup runs at 79 to 85% of the speed of `dd` with `conv=fsync` beside it, and a verification
at 80 to 95% of a direct read. A restore of two copies reaches 40% on new nodes, and then about 70%. Three runs each, by the jobs' `elapsed_seconds`; a second backup copies nothing and takes 0.07 s.
