# Distances and routes without sweeping whole cells

One `distance` swept a group and a cell, and a route did so for each cell on it and next to it, and unpacked all their edges.
Five single-threaded nodes served 77 skewed reads per second, and a route through a hub called every cell.

## Distances on demand

A position of a sweep depends only on its neighbors of higher rank. `LazySweep` evaluates those depth-first and memoizes them, in the cell and in its group.

| Option | Outcome |
|---|---|
| The restricted sweep of tables | Not built for routes: it scans the whole cell for each set of targets, and a route learns its next vertices one at a time |
| Find an arc's tail by a search among the positions of its slot | Not built: less memory, but an estimated ten times the work per arc |
| One array of tail positions per cell, 4 bytes per arc, made on first use | Chosen |

It yields no checksum. A route needs none, since its edges must add up. A node's first `distance` in each cell of a result still gets the whole sweep,
which would show a wrong index or a faulty decoder; later ones rely on the blobs' CRC-32C.

## Edges

A cell's rows are sorted by weight, so finding the arcs into one vertex takes a scan. The scan now unpacks only the two endpoint columns and threads linked
lists through them. Weights and ids stay packed. Decoding cells ahead of the search was removed with the full decoding that it hid; it had gained a third, and its loss was not measured alone.

The arcs into a hub are in all cells. Each cell now caches two numbers per hub, the lightest arcs from its own vertices and from other hubs. With the cell's smallest distance they exclude it
unread. The search is one call per node, and its result is cached per source and hub. The index could not replace this: it drops arcs that only tie, and a tie may have the lowest edge id.

The search of a region of equal distance keeps 12 bytes and one bit per vertex. Its arcs are a cache that is dropped when full, and the few on the route are fetched again.

## Gain

`transport-23` on three nodes of two threads and a busy host, first 68553c8 and then 9e5f1b9a on the same stored result. The CSV tables had the same bytes, and the routes the same sums of edge ids.

| Node CPU seconds, in the order of the runs | 68553c8 | 9e5f1b9a |
|---|---|---|
| 1,000 skewed reads from ten clients, a fifth of them routes | 53, 35, 27 | 58, 20, 14, 9 |
| A table of 500 by 1,250 | 16.1, 6.4, 4.6 | 13.1, 4.0, 2.7 |
| The nearest depots | 12.5, 10.1 | 10.4, 4.0 |

The first runs are mostly compilation. A route across a zero-weight grid of a million vertices takes 13 s.

## What remains

On `transport-24` and a busy host, a warm route of 160 edges takes 20 ms, and 60% of its samples are in `LazySweep`. The top of each hierarchy is dense, and every source evaluates it again.
Routes of one source share that work and their arcs through one `PathTracer`. Many routes of different sources should sweep the groups in SIMD lanes instead.

On 60 machines of 2 cores (`transport-28`, round trips of 2 ms), in the order of measurement. Each node had served few reads, so the first series includes class loading, compilation and new connections.

| Series | `distance` p50 and p99, ms | `path` p50 and maximum, ms |
|---|---|---|
| First: 300 distances, 40 routes | 37, 148 | 496, 2,584 |
| Other pairs: 300 and 60 | 29, 52 | 239, 1,633 |
| 100 and 40 of those again | 21, 53 | 114, 254 |

A cold route visits its nodes one after another, so their warm-up times add up. A node's first route of a result therefore has every holder trace one vertex in the background.
The first ten routes after a restart of ten nodes (`transport-23`, TLS, busy host) then took 7.5 and 7.9 s in all, against 9.7 and 11.7 s, alternately.
Hedging the calls of a route after 0.5 s instead of 0.1 s was expected to save duplicate cold work, and changed nothing: 9.2 and 8.1 s against 7.4 and 9.9 s. The rest was not profiled;
a restarted node decodes each cell's index, in code that is not yet compiled.

Later, distances and sparse tables were [searched from their targets](target-labels.md), which replaced the whole sweeps of groups and the restricted sweep.
