# Rows in groups: the plain search at full size

## Problem

500 depots without the index on `transport-31` should take 240 s on 400 machines of 2 cores, and 600 s on 40 of 8. Both are 180 core-ns per distance, waits included. On 40 machines
the lanes declined, and 16 scalar searches would have taken 45 minutes.

| Per vertex of the mean worker, bytes | 400 machines | 40 machines |
|---|---|---|
| The stage's budget, at half of the nodes' | 417 | 183 |
| Building the graph of rows, as estimated | 192 | **192** |
| That graph, and each block of 16 lanes | 76 and 83 | 76 and 83 |

So the build declined on 40 machines, and a job never returns to lanes. `transport-22` declines on one host with 183 bytes per vertex, too. On 400 machines lanes did run, but too slowly.

The result is no obstacle. Only boundary vertices are stored: 0.019 bytes per distance on 100 machines, or 150 MB per machine with all copies. A batch's columns take 3% of its memory,
so **streaming them to disk was not built**. Neither was state for only the touched cells: the lanes of a block reach a cell at times that span most of the search.

## Method

Times are thread CPU time per distance on five cores of a Xeon with AVX-512 and a load of 40 to 120, where equal runs differ by up to 40%. They are single runs on `transport-22` with cells of full size,
all with equal totals. *Near* sources are consecutive among 500. *Far* ones are spread over the graph, which resembles full size: there each source enters a region through another sea lane.

## Options

Standalone prototypes on one thread, without messages and encoding:

| Order of the scans | ns, near; far | Row scans per source, far |
|---|---|---|
| One source, buckets within tiles, arcs of 4 bytes | 90 to 103 | 1.1 |
| One source, groups of 64 rows | 104 to 112 | 2.2 |
| 16 lanes, groups of 64 rows (chosen) | 20; 52 | 0.87 |

A **group** is 64 rows that a breadth-first search has grown, so a set of its rows is one word. Only groups have priorities. A visit relaxes the group's inner arcs until nothing changes, with no queue, and then the other arcs
of the changed rows once, through the existing list. Three quarters of the arcs are inner ones, which take 4 bytes. Hubs keep their own priorities. Graphs with under half of their arcs in groups, doubles, cores and
graphs with potentials keep the order of rows.

| Variant of the visit, far | Result |
|---|---|
| Outer arcs in a flat list, without a branch (chosen) | 39 to 31 ns |
| Eight padded arcs per row; a flat list of inner arcs | 29.5; 32.4, against 35.4 for sparse rows, which were chosen for any degree and less memory |
| Loading the whole group first | No gain |
| Scanning newly improved rows in the same pass | 1.06 scans instead of 0.87 |
| Passes in alternating directions | 0.79 scans, and 2 to 11% less time, which is within the noise; not built |
| AVX2: a fixpoint per vector of 8 lanes | 56 instead of 50 ns |
| AVX2: both vectors in one loop (chosen) | 44 instead of 50 ns |

## Gains

| Change | Measured on | Before | After |
|---|---|---|---|
| Groups | `transport-22`, four workers, ns near; far | 61; 138 | 36; 75 |
| | Scale 20, near: `raster`; `layers`; `flights`; `terminals` | 68; 53; 87; 72 | 34; 34; 52; 52 |
| | Bytes per vertex: build; graph; block | 192; 76; 83 | 139; 57; 65 |
| Cells that do not fit are read again, and blocks of 8 lanes | 125 to 160 bytes per vertex, ns near | Declined, or 241 in two scalar lanes | 21 to 31 |
| A cached graph outlives small changes of the assignment | 100 machines | 6 of each batch's 46 s | No gain shown; see below |
| Three quarters of the memory instead of half | Blocks in flight on 400; 40 machines, computed | 4; 1 | 7; 2 |
| Six times the smallest budget from 192 workers on | Supersteps of 128 simulated workers, at equal modeled time | 244 | 165 |

The larger share leaves a quarter of the memory to other stages, so one that needs more now waits for the batch's end. `express` and `skips` did not change. Below about 105 bytes per vertex the lanes still decline; separate searches need 87.

The whole job on five real nodes of one worker, `transport-23` with seed 9311 and heaps of 560 MB, alternately, took 109, 114 and 81 s in 0.3.0, and 72, 49 and 53 s afterwards. Lanes ran in both.
Scans per arc rose from 4.4 to 6.0. Two depots of each run were checked by Dijkstra, and two by certificate. With only the groups, `transport-24` in 1,400 MB took 74 and 75 s against 136, on a quieter host.

The simulation ran the real search on a virtual clock, with barriers of 40 to 50 ms, and was not committed. It predicted 120 to 140 s, which was wrong by a factor of three: its graph had 8 to 11 scans per arc,
and it charged too little for a scan and for a superstep's packets. No limit of Δ changed its time by more than 20%, so none was changed.

## On 100 machines

`transport-29` has the share per machine of the 400. With only the groups, 288 sources were stored after 280 s, so all would have taken about 450 s. Batches had 48 to 80 sources, and took 41 to 57 s.
The machines' user time was 55%, and the kernel's 14%, mostly per superstep. A worker took about 146 ns per distance with AVX2, at 15 scans per arc. Nine seconds between batches were the commit and a new graph.
The last three changes above, and the loop for AVX2, answer that profile.

With those, 144 sources were stored in two batches of 56 and 50 s, and the job was cancelled. That rate gives 300 to 370 s, so **the target of 240 s is missed**. A batch had 300 supersteps, and machines were
idle for a third of the time, most of all in its last 20 s. The graph was still built in each batch, which took 4 s. Two probable causes were removed afterwards, without a new measurement: [a full cache dropped it](bugs/full-cache-drops-built-graph.md),
and one more cell on the leader's workers counted as an overload. The 40 machines were not measured.

## On 400 machines

`transport-31` stored 128 sources in three batches and about 215 s, and was cancelled. It had 22 scans per arc, an imbalance of 3.2, and frames of 6.7 KB. Machines were idle for 30 to 65% of a batch.

The batches took 110, 57 and 45 s. By their total and the sizing rule they had 80, 32 and 16 sources, so a batch takes about 30 s and 1 s per source. **The limit of 55 s therefore lowered the sources in flight
to one block, and the first batch exceeded it.** The mean rate gives 840 s for 500 depots, and the last batch's gives 1,300 s, against about 1,440 in 0.2.0. So 100 machines with the same share each did not predict 400:
paths cross more cells, and the lanes share even less.

A batch of 16 lanes now has at least one block per 160 workers, which is 80 sources here. By that fit the job takes about 700 s; **this was not measured**. The cost is that a fault repeats up to 110 s
on 400 machines, and that other users wait as long for their turn. Nothing changes below 320 workers.

## What stands in the way

- **The lanes share little at full size.** 15 to 22 scans per arc for 16 lanes are seven to ten separate waves, each with its corrections. Only a search that knows the fast arcs could align the lanes, and that is the index.
- **F2 is missed, and further than before.** Groups scan an arc 1.3 to 1.6 times as often as ordered rows, at about 0.4 of the cost per scan. Frames had 4.3 KB on 100 machines, against a limit of 8 KiB.
- **F1 is missed**, with 2.3 on 100 machines and 3.2 on 400. Workers that wait go on scanning, so the counter also rises with their work.
- **A batch of 55 s is about one wave of blocks**, so each has a slow start and a slow end. If a wave takes longer, either the minute or the sources in flight give way. Avoiding both needs stages that continue across commits,
  with a stored form of unfinished blocks.
- Doubles have no groups, and at full size they still run as separate searches.
