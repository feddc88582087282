# Routes as data: many routes, sums, flows and differences

## Problem

34,806 routes on the roads of France took 115 s as single `path` requests. Flows for Chicago's 2.3 million pairs would have taken two hours, and the
kilometers of the fastest route could not be had for a table. All need the same thing: the tree of [the routes](routes.md) from a source to many targets.

All times here are from three nodes of one thread and 1.5 GB on three cores, which the client shared. The host's load average was 30 to 125 on 32 cores,
so processor seconds of the nodes are given, and even they varied by a third between equal runs.

## Where the tree is assembled

| Option | Outcome |
|---|---|
| One node reads all cells for its sources | Not built: each node would pull the whole index |
| Each cell fetches the distances of its ghosts and hubs, and resolves all its predecessors | Not built: hubs are owned by all cells, so calls grow with the square of the cell count |
| Each cell returns the routes from all its boundary vertices, so that it is visited once | Not built: without locality that is the whole graph per source |
| Cells follow only the requested routes, and one node joins them in rounds | Chosen. A response is bounded by the routes |

Routes return to a cell many times, and its distances are too large to keep between visits: 13 MB for 8 sources in one cell of France. A cell keeps one bit per arc, and the distances of the
vertices next to other cells. Regions of equal distance are resolved once, forwards, on the joining node; `ArcKind` has the rule, which `path` shares.
For sums, a cell merges each unbranched run of arcs, so a response grows with the targets and not with the routes' lengths.

A piece must be bounded before it is traced. A sample of route lengths fails on a list with a few far customers, and continuations would change four readers of pieces. So the plan counts the edges
of all routes as one more sum, and the pieces find the cells' bits and distances cached.

Demands are the request's body, and the node parses them with the loader's parsers while they arrive. As JSON, Chicago's table would exceed the limit of bodies.

## What was tried

| Change | Measured |
|---|---|
| First version: distances as columns, a scalar test per arc and source (4a2960b2) | France, 399 by 10,000 with one sum: 27 to 38 s. A third was the test and the transposition |
| The test in SIMD on the sweep's own rows, and one sweep for distances and bits | 30 to 40 s under twice the load: no gain shown. The rows are in sweep order, so each arc missed the cache |
| Touching the rows of 64 arcs first | No gain; removed |
| Copying the rows into vertex order, and looping over arcs inside each vector | 27 s |
| Blocks of sources sized by the graph, and LRU in place of Caffeine | `transport-21`, predecessors of 100 by 2,000: 27 to 32 s before, 9 to 10 s after. Caffeine's frequency filter kept the bits of finished routes and refused new ones, so half of the time was repeated sweeps. It showed only in a second export |
| `--base` without targets: the nodes compare each source and cell before the plan | France, 363 million pairs: 267 s before, 23 to 26 s after. The stored checksums would be free, but prove no equality |

A repeated export finds its bits cached and takes half the time, so every measurement needs a new job.

## What stands in the way

A table with a sum should take 5 times the depot run, and takes 9 to 10 times as long on France, and 13 to 16 times its processor time. Of the samples, 34% are the sweep that stores every distance, which
the depot run never does, 13% the test of the arcs, 33% the walks, which wait for the cache, and 10% the joining. On `transport-21` the sweep and the test alone take 30 ns per distance,
against 2 to 3 for the depot run, so large graphs miss by more. Carrying the attribute through the index's shortcuts would avoid all of it, but a shortcut does not know which of two equal routes the rule takes.

A table of demands is held whole, at 32 bytes per row: ten times Chicago's is refused by a node of 1.5 GB. Spilling it by source would remove that limit.
