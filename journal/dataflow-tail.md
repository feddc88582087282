# The tail of a depot run

**Problem.** On 400 machines of 2 cores, a warm run took 4.5 s and the first one after a refresh 18 s, with 55 to 68% idle. Every cell needs every block of sources,
so the slowest of some 5,000 values above it decides when it starts. The first run's [loading](top-broadcast.md) has an entry of its own.

**Method.** Traces from those machines, and from 100 with `transport-29`. Two models, since the host cannot time 400 processes; their seconds are not those of a cluster.

- `DataflowBenchmark` (test sources) runs the real dataflow and executors of 400 nodes in one process, on 9,600 small cells in 512, 128, 32 and 8 groups. Each step sleeps for its
  mean time in the warm trace, and each link for its full-size bytes at 150 MB/s. A tenth of the nodes have half the speed, and 7% are named as slow. It steals no tasks.
- For the stealing, the control plane's test cluster ran 480 tasks that sleep for 90 ms on 20 nodes of two threads, with the timeouts of 400 machines and 40 ms to fetch a stolen task's inputs.

## What the traces showed

| Observation | Cause |
|---|---|
| The median upward search ended after 0.19 s and the last after 1.19 s, for 1 ms per level | A late one queued behind searches of the top graph, of 0.28 s each, on one level after another |
| In the first run, one sweep of level 4 ended 5.6 s after the last rows of that level had arrived | Unknown. Its node was never bypassed, so it answered its heartbeats. The guess that a late upward search gated that run was wrong: those at 10 s were repetitions |
| The last cell ended 0.5 to 0.7 s after the median node's | A slow node kept four tasks until a thief had been idle for 0.6 s |
| Machines spent 16 to 19% in the kernel while they swept cells and sent under 3 MB/s | Probably the small packets of the queries between candidates, which pass the tunnels |

## Changes

| Change | Its own gain |
|---|---|
| One extra thread runs the upward searches (`TaskExecutor.IMMEDIATE`) | Model, three seeds: the last search ends at 0.28 s instead of 0.83 to 1.01, the last rows of level 4 at 0.87 instead of 1.12 to 1.27, and the median node at 2.28 to 2.41 instead of 2.62. There are 516 to 537 top searches instead of 573 to 622. Three of the other eight runs with this thread still had a search at about 1 s, for an unknown reason. In two warm runs on each of two sets of 100 machines, the last search ended at 0.36 and 0.25 s instead of 1.12 and 0.55 |
| Higher levels start first | None in the model, whose runs differ by 0.1 s. Kept, since a hedge must not queue behind the first level |
| An exit or an upper block is hedged once its owner has had the inputs for 0.2 s, or has not answered a heartbeat for 0.1 s | Model: a sweep that stalls for 5 s costs 0.1 s. Without a stall, at most 2 of level 4's 256 sweeps are repeated |
| Its second owner is that of the group's next block, which has the program | Model: 0.9 to 1.5 fewer peers per node, and no time. The model has no loading, which the replacement of a newly slow node now avoids |
| An unstarted task moves if twice the thief's own time for it is less than the owner's backlog | Three nodes at a quarter to half the speed: 1.44 to 1.45 s instead of 1.80 to 1.81. Even nodes: 1.13 to 1.22 instead of 1.21 to 1.24, with about twice the moves |
| An idle node duplicates the tasks of a paused peer before their takeover | On 100 machines, 99 had waited 1 s for one that was named as slow. With such a node pausing for 1.1 s near the end, and the timeouts of 100 machines: 1.76 to 1.94 s instead of 2.13, and 1.2 to 1.3 without the pause |
| A node that has given a task away does not query the thief at once | Its query overtook its answer, and both ran the task: 480 runs instead of 481 to 491 |
| Above 64 nodes, the rows of a full run are requested on the bulk connection | By design, one round trip per chunk instead of two, and the connection opens while the value is awaited. Not timed |
| An owner that answers after a pause is no longer late | Not timed. Its other values were computed again on cold nodes |
| A response carries the link's acknowledgment, and a busy node sends at most 33 queries a second | By design, two messages per sparse call instead of three; on 100 nodes it sent about 130 queries. Not timed |
| A what-if's [checks](affected-sources.md), and wide blocks of the top graph, are hedged too | Not timed. On 100 machines the last of each ended 0.4 to 0.9 s after the median |

Hedges by time need more than 64 nodes. On fewer, every node has values of every level, all are late together while the code is compiled, and a hedge would only add work.
On four nodes of one thread with `transport-22`, three alternating clusters each, the last three of eight runs took 0.50 to 0.64 s with these changes and 0.64 to 0.86 s without, on a busy host.

With all but that duplication, and the other changes of the same day, two warm runs on a third set of 100 machines took 2.7 and 3.4 s, against 3.9 and 3.6 before; its processors were faster too.
They hedged 42 and 68 values, and swept 33 blocks of the last level instead of 32.

## Why a run sends 19 GB

A node has 24 cells, and a first-level group 19. On 40 machines the two lowest levels are nearly always on the node of their members; on 400 they are not. The model's bytes use estimated sizes of the rows.

| Rows | Remote share | GB |
|---|---|---|
| To the cells: a quarter because most groups span two nodes, and all of a slow node's | 32% | 6.0 |
| To level 1 | 76% | 3.8 |
| To levels 2, 3 and 4 | 94 to 100% | 4.7 |
| 800 stolen cells, and the stored copies; from the trace | | 1.6; 1.6 to 2.4 |

Hedges add under 0.2 GB. A node has 28 peers for values, and at most 58 to 69. **The bytes were not removed.**

| Option | Outcome |
|---|---|
| Compress the rows | Measured on `transport-23`: LZ4 keeps 89 to 95% for 2 ns per byte, and Zstandard 85 to 91% for 3 to 4 ns. A row of 64 differences has 24 to 31 distinct ones, in a range of 14 bits |
| Both nodes of a group sweep it for their own cells | Not built. An estimated 0.35 core-seconds per group, to save 0.32 of sending |
| All blocks of a group on the node with most of its cells | Not built. It saves 1.3 GB, but some nodes would have two groups and others one |
| One group per node | Not built. Only fractions of the cells that are powers of two are compact regions |
| Duplicate the upper levels from the start | Not built. It adds 2.2 GB in the phase that the network's processor time already bounds |

## On 400 machines

At 9aa21479, which has everything but the duplication of a paused peer's tasks, and the other changes of that day. One run each. These machines were less even than the release's: 115 were named as slow, against up to 28.

| | 0.3.0 | 9aa21479 |
|---|---|---|
| First run after a refresh, until the last part is stored, s | 18.0 | 4.7; mostly from the [loading](top-broadcast.md) |
| Warm runs, s | 4.8, 4.5 | **5.0, 4.4** |
| Sent in a warm run, GB | 19 | **22, 23** |
| In a warm run, the median node has swept level 1; and its cells, s | 2.15; 3.33 | 1.88, 2.04; 3.10, 3.21 |
| The last node has swept its cells, s | 4.03 | 4.60, 3.97 |

**A warm run is no faster, and sends more.** All rows of a slow node's cells cross the network, an estimated 3.6 GB more for 87 more such nodes, and 1,100 to 1,200 cells moved instead of 800.
The tail was in the first level both times. In one run, an owner was bypassed at 3.7 s and its blocks were computed again; in the other, the last block ended at 3.3 s.

Leaving the first level's blocks on nodes with two thirds of the speed or more would save an estimated 2.5 GB and 0.1 s. It was not built: those nodes also pause, and neither model shows what that costs.

## What stands in the way

A warm run keeps a machine busy for about 4.5 core-seconds, of which the cells take 1.8 and the network an estimated 1.2. That is 2.2 s on two cores, so **the target of 2 s needs less work, not only less waiting**.
The scrubber takes another 0.2. A slow machine that is not yet named as such still delays its first-level blocks by up to 1.5 s; hedging those would send it more bytes than it saves sweeps.
