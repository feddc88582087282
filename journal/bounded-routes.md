# Bounding routes by bytes, and sharing their rounds

## Problem

[The first tracer](bulk-routes.md) bounded pairs and tight arcs, but not responses, so a hub or a complete graph exhausted heaps. Its blocks had 8 sources on a large graph, and ran in sequence:
1,000 routes took over 200 s on 400 mostly idle machines.

## Responses

| Option | Outcome |
|---|---|
| A cell stops with an overflow mark, and the block is halved | Not built for routes: one vertex can exceed any share, and the work is repeated. `path` does that for its batches, and then reads one vertex in pages |
| A cursor for every vertex | Not built: the follow-up round trips would delay all routes of an ordinary round |
| A cursor for hubs and for the first vertex of each cell; other vertices get all candidates or none | Chosen. An unanswered vertex stays in the frontier, and every round makes progress in every cell |

The bytes that the trees leave are divided among the cells. If the trees outgrow their part, the last ones are dropped and the others continue. One tree is divided by targets, and a tree of long routes takes the memory
of all tasks, after releasing its own. At first it kept its division after that, and traced one path of 300,000 edges again for each of 2,000 targets.

Bounds alone would send 400 million candidates for the flows of a complete graph. But each arc from a ghost bounds that ghost's distance from below, and only the arcs that give the largest bound can be tight.
In the test's complete graph that leaves under 1,000 of 30,000 arcs. It excludes nothing if all weights are equal. Sending the ghosts' distances to the cell would, at the cost of another kind of call; it was not built.

## Rounds

A block's limit is now the sweeps that the cluster can cache for one task, counting 8 cells per route instead of all cells per source. A hub's distance arrives with the arc that leaves it, which saves a round trip.
The list of hubs goes once to each node, and a cell reads its arcs only if its smallest weight into the hub can be tight.

The reproduction: a lattice of 160,000 vertices in 684 cells, 1,000 pairs of about 430 sources, three nodes of 2 threads and 1 GB on four cores. Both builds were patched to plan small cells, to take the 8 sources of a large
graph, and to wait 50 ms before each round trip. One run each; the flows were identical.

| | 0.3.0 | Now |
|---|---|---|
| `--routes` | Ended after 420 s and 12,272 round trips, on all threads | 22 s, 529 round trips |
| `flows` | 85 s, right after the ended export | 9.8 s, 305 round trips on three threads |

A cell crossing still takes two round trips, and `--routes` traces twice, for its plan and for its rows. Walking from a ghost in the call that reads its distance would halve the round trips. It was not built: the walks would
fan out over tight arcs that no route needs. 400 machines were not measured again.

## What the bounds cost

A lattice of 490,000 vertices with three hubs, 430 sources, and three nodes of one thread and 1 GB on four cores of a shared host. Seconds of the whole command, each on a new job, in two passes; the first includes compilation.
All files had the same bytes as those of 0.3.0. The builds ran one after the other, so differences under 15% mean little.

| | 0.3.0 | Now |
|---|---|---|
| Routes of 1,000 pairs | 5.6, 2.5 | 4.5, 2.2 |
| Routes to 2 targets | 2.2, 2.0 | 2.3, 2.1 |
| A sum to 2,000 targets | 4.5, 3.2 | 4.3, 3.6 |
| Predecessors of 4 sources | 1.5, 1.2 | 1.8, 1.2 |
| The 50 nearest sources of 2,000 targets | 1.0, 0.8 | 1.1, 0.7 |
| Flows of 1,000 demands | 2.5, 1.8 | 1.7, 1.4 |
| Flows of 200,000 demands | 4.5, 4.9 | 4.4, 4.5 |

A piece now reserves its table and its encoder too, so a node of 512 MiB encodes one full piece at a time.
