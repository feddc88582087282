# Attributes, coordinates and snapping

**Problem.** Analysts need kilometers and tolls along the fastest route, and their depots arrive as coordinates.
[The formats](stored-formats.md) reserved two layers. A load without them must not get slower.

## Getting the values to the cells

| Option | Consequence |
|---|---|
| More columns in every record of the partitioner and the derivation | Touches each hot loop of both, and does nothing for coordinates. Not built |
| A further stage that routes the rows by the committed edge directory | A second commit for each what-if with an added edge, and a second reading of the files. Not built |
| **A hash join at the end of the stage** | The writers of cells register their keys. One join serves edge ids and vertex ids, loads and derivations |

The parser reads the attributes in its one pass, with the readers of weights. The join shuffles rows, keys and replies through the spill store.

| Measurement | Result |
|---|---|
| Parser without attributes, before and after; ns per row, the least of 100 rounds in each of three JVMs | Integers 29 to 32 and 31; France's doubles 61 to 64 and 63 to 64. A load takes about 1,700 |
| `transport-22` (16.7 M edges) with two attributes and coordinates, on three nodes of 400 MB | Completes; a worker spills 236 MB instead of 32. The attributes add 1.6 bytes per edge |
| The join's share of such a load's time | Not resolved: on the busy host it was below the noise of 30% |

Departures from the defined format:

- A column names its own encoding, so a new decimal rewrites only the updated cells. The step to doubles rewrites all, to measure the span of exact sums.
- The parts have no digest of the topology; one writer emits both.
- A load with attributes writes no checkpoint of its edges, which has neither their values nor their lines. After a fault it parses again, and keeps the checkpoint of its cells.

## Snapping

A point goes to the cell with the nearest box, and then to the others within the distance found. JTS measures in the plane, so the [R-trees](feature-widths.md#snapping) are
ours, with a spherical bound. A leaf is a run of 16 vertices along a Hilbert curve, which avoids an object per vertex. Differences are taken in the stored
integers and the sines are `StrictMath`'s, so mirrored neighbors tie on every machine.

| Step; 100,000 points on France from Python, on three shared cores | Seconds |
|---|---|
| First version | 2.8 to 3.1 |
| Bounds by a Taylor polynomial, which also filters the vertices | 1.7 to 2.6 |
| Points in the order of a Hilbert curve | 1.3 to 1.8 |

The command line takes a second more, to read and write the table in a JVM that compiles with C1 only. Where the coordinates do not follow the topology, all boxes
overlap and every point visits every cell: 12 s on `transport-22` with scattered coordinates.

## The map

Drawing every vertex would send 0.9 M points for France, and is impossible at full size. The page snaps a grid of 160 by 120 points instead, and exports the
nearest source of those vertices. France is drawn in 2.8 s and Monaco in 0.3 s, without a library or tiles.
