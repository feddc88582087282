# Reads from the target's side

**Problem.** With a [high stored level](stored-level.md), a working day on `transport-26` had medians of 0.37 s for `distance` and 2.4 s for `path`, and its what-ifs took 34 s instead of 2.3.
Unless a figure names the idle EPYC, it is from four cores of a Xeon with a load average of 25 to 80, and from one run. Every comparison had identical responses.

## The profile

`transport-23` on five nodes, at bd02dd2b. The guess was that the groups' sweeps dominate. They did not: the first route over a hub **sorted every cell of the snapshot by weight**, and a cell on the route twice.

| | Core-ms per read | Largest share |
|---|---|---|
| The first 20 routes | 583 | 71% in reading, sorting and packing cells. Each cell on a route then held 25 MB of the cache, and 7 MB for its sweep's tails, which evicted index programs |
| Later routes | 30 | The cells around a hub; the groups' sweeps |
| Later distances | 7 | A third in the groups' whole sweeps, and the rest in three calls and the idle nodes |

**The limit.** [An earlier guess](stored-level.md) was that a vertex depends on most of a group. Counted for 300 vertices, it depends on a fiftieth of the arcs, or a two-hundredth with stalling:

| Positions; arcs | Whole | Upward search | With stalling |
|---|---|---|---|
| Cell | 210,410; 1,585,102 | 822; 8,130 | 114; 3,008 |
| First level | 19,595; 112,156 | 627; 6,111 | 95; 2,296 |
| Second level | 16,492; 123,589 | 1,089; 17,602 | 120; 5,302 |

So a distance needs 330 positions at a few cache misses each, about 0.15 ms, and two round trips: one for the vertex's address and one to its cell. A route needs one more per node that it crosses.

## Changes

| Change | Its own effect |
|---|---|
| Stored columns are read in place, and linked once per topology | No sort; 14 MB per cell, which refreshes share. The cold routes still took 577 core-ms, since all cells were scanned for their hubs' weights in code that was not yet compiled |
| A hub's cells are found by the cores' arcs into it, from the stored level down | The cold routes: 577 to 170 core-ms, later ones 68 to 34. No other cell's edges are read |
| Groups are evaluated on demand too, and a slot's position is searched, not stored per arc | 2 MB per cell instead of 7. **No faster** at this size: the evaluation misses the cache at 40 ns per arc, and a whole sweep streams at 1.3. It should gain with the larger groups of the full size, which was not measured |
| `distance` by one stalled search from the target | 0.43 ms on `transport-25`, against about 1.6 ms for the evaluation on `transport-23` |
| Tables by the same searches, kept in buckets, instead of restricted sweeps | 500 by 5,000 on `transport-25`: 12.8 core-s (a first export) to 4.6 (a third), beside a run of 18. Half is the searches, and half the sums |
| A node follows a route through all its cells, and the check of a tail returns the next stretch | One round trip per node instead of two per cell |
| A result's first read preloads its nodes' cells | Not timed apart |

Before the searches from the target and the preloading, these changes took the reads of a day at scale 24 from 130 core-s to 5, and its what-ifs' p95 from 16 s to 4.2.

Whole sweeps remain for tables of more than about 100 targets per cell; four sampled labels predict the cheaper method. The restricted sweep needed whole sweeps of the groups, on every node below them.
On the EPYC, a table of 5,000 by 10,000 took 644 core-s that way, beside a run of 388. With labels, 5,000 by 2,500 on `transport-24` takes 15 core-s beside a run of 62, and 500 by 2,500 takes 1.1 to 2.2 beside 6.2, without the compilers.
Labels yield no checksum, so a flipped bit is now found by the blobs' CRC-32C alone, as in a stored table.

**What failed.** Edge ids were first summed from their stored gaps on each access, which tripled the time of a route through `free_zones`; they are now packed again when a cell is opened, and that route takes 0.44 s against 0.37 s before.

## Side by side

`bin/benchmark --scale 22 --seed 830 --nodes 5 --threads-per-node 1 --jobs depots,reads --oracle-sources 2`, alternately, in new JVMs; milliseconds.

| | bd02dd2b | 08d1821e |
|---|---|---|
| `distance`, p50 | 2.5, 2.8, 2.7 | 3.5, 3.9, 4.7 |
| p99 | 27, 27, 27 | 34, 26, 25 |
| `path`, p50 | 7.8, 8.1, 11.3 | 10.9, 11.4, 13.5 |
| The slowest of 100 | 517, 538, 559 | 170, 189, 323 |

The medians are worse. With two sources, the old sweeps were nearly always cached, while the new reads keep only stored columns, and the preloading shares the four cores. The slowest distances are probably each node's first.

## Routes in parallel: not built

France in 2,020 cells and five levels, on 20 nodes, with 4 ms added to each round trip: `distance` took 18 ms at the median and 23 at p99, and `path` 68 and 151. Without the delay they took 5 and 30 at the median, so a route waits for about nine round trips.
That grows with the square root of the nodes: a road network on 100 machines should take 300 ms at p99, and `transport`, whose routes take sea lanes, less.

| Option | Why not |
|---|---|
| Waypoints from the target's search | They are the entries of its groups. A node holds about one group of the second level, so the rounds are as many as the nodes |
| A reverse sweep that marks the route | It needs a walk across the stored level first, and two whole sweeps of each group |
| Unpacking the cores' shortcuts level by level | It would cut about 20 round trips to 10, but each node must first decode and transpose upper cores of millions of arcs, again for each what-if. This is the next step for road networks on over 50 machines |

## Reads beside jobs

A limit on concurrent reads was rejected, since one slow route would hold up all distances. Instead, while a node runs a stage, it spaces its reads by their mean duration, so that they occupy a third of its threads.
On the EPYC (`transport-24`, 8 nodes), a depot run took 1.3 to 1.6 times as long beside 40 clients, and 1.2 to 1.4 times beside 400, at 1,000 to 1,100 reads a second. Their p99 was 5 s.

The guess that routes held their permits while they queued was true, but fixing it changed nothing. Start times came from a mean that the unpaced reads before the run had inflated. Now only the first waiter has one, from about the last four reads.
On four cores with six threads and the clients, that took the p99 from 5.0 s to 3.7, and the run takes four times as long before and after. The EPYC has not run it.

## What stands in the way

Beside what-ifs, the tail is not the reads' own work. On the EPYC (`transport-26`, 20 what-ifs a minute, commit 69520844), an idle cluster answered `distance` in 5.7 ms at the median and 9.3 at p99, and `path` in 27 and 77.

| Consecutive days of 20 what-ifs on that cluster; p50, p95 and p99 in ms | `distance` | `path` |
|---|---|---|
| The first, in new JVMs | 22, 294, 627 | 80, 546, 889 |
| The second | 11, 58, 110 | 55, 167, 265 |
| The third, with the task threads in Linux's idle scheduling class | 8, 32, 70 | 38, 125, 156 |

A read passes between about 25 threads on four nodes, and each may wait for a processor or a collection. The third row's gain is mixed with further compilation. It is not in the product, since any other process would then starve the jobs.

With one client for each kind of read (`float-22`, five nodes), the slowest read took 0.18 s when a worker was paused, 0.13 s when it was killed, 0.27 s when the leader was killed, and 0.82 s when it was paused. None failed.

### Scheduling the task threads

`transport-25` on three nodes of two threads and six cores, with 20 reads a second beside back-to-back depot runs. The same processes took each setting in turn, for 285 distances each; later series are warmer.

| Task threads; three series, ms | `distance`, p50 | p99 | `path`, p50 | Depot run |
|---|---|---|---|---|
| As they are | 16.5, 11.1, 9.5 | 105, 40, 36 | 124, 63, 66 | 2,900, 2,300, 1,900 |
| Time slices of 20 ms, so that others preempt them at equal weight | 13.1, 9.1, 8.9 | 89, 60, 44 | 70, 54, 64 | 2,400, 2,100, 2,000 |
| Nice 10 | 8.3, 6.3, 6.4 | 49, 26, 25 | 72, 37, 41 | 2,400, 1,800, 1,900 |

Nice gains a third and still misses the 20 ms. It was not built: a thread inherits the value and cannot undo it, so the timers and carrier threads that a task happens to start would starve beside a collective stage's workers.
After its table, a result's first read on a node is not the cause, at 5 to 17 ms against 6. A JVM's first reads are one, at 50 ms and 450 ms for a route.
