# Searching the index's core

The depot run searches the core 500 times. To measure that before the index existed, a synthetic core was derived from
the 288 cells of `transport-26`: boundary vertices, hubs and 1 in 600 others, joined where their Voronoi regions touch
and by some two-hop edges. It has 0.69 M vertices and 11 M arcs. It has a real core's geometry but not its distances.
Times are thread CPU time on a shared host ([search-kernel.md](search-kernel.md)).

| Design | ns per core vertex and source | Relaxations per arc | Supersteps |
|---|---|---|---|
| `DeltaStepping`, 32 workers, 128 sources, repeats held to 10% of each superstep | 1,183 to 1,353 | 1.115 | 1,319 |
| The same with 8 workers, 32 sources and wider buckets | 943 | 1.22 | 474 |
| The same with boundary vertices numbered by locality | 746 | 1.21 | 458 |
| `DeltaStepping` on one worker, one source at a time, 10% | 929 to 941 | 1.115 | |
| One `CellSearch` on all cells merged, without sending the result | 297 to 451 | 1.003 | One per round of sources |
| The same with boundary vertices numbered by locality | 249 to 414 | 1.002 | |

The expectation was about 70 ns. But almost every core vertex is next to another cell, so a bucket must be only a few
edges wide to keep relaxations under 1.3 per arc. A visit of one cell for one source then holds a few dozen vertices,
and everything it touches has left the cache since the last visit, because hundreds of other sources came between.

`ReplicatedSearch` divides the sources instead of the cells. Each node holds the merged core (about 95 MB here), which
suits only a core that is a small part of both the graph and a node's memory; `DeltaStepping` remains for all others.
Both implement `WaveSearch` and share `CellSearch`.

Boundary vertices are numbered in hash order. The locality rows above renumbered them in the benchmark only.
