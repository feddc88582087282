# Review of `graph` and `engine`

All main source of both modules was read by someone who had not written it, for exactness first and then for structure.

## Exactness

Reading found no wrong answer. It covered saturation in lanes, shortcuts and sums; `int` counts; the witness rule under ties
and zero weights; directed graphs; and float64. These tests were added to provoke one:

| Test | What it reaches |
|---|---|
| `IndexPropertyTest`, many levels | Three or four levels over 250 to 350 cells from the real partitioner, with hubs, both directions and six weight styles |
| `IndexPropertyTest`, distributed top search | Δ-stepping over at least 8 groups and 2,000 arcs, on up to 12,000 vertices and 39 hubs |
| `IndexPropertyTest`, lane limits | Distances and ranges that cross 2^30, 2^31, 2^32, 2^62 and the format's limit in steps of 1 |
| `IndexBalanceTest` | `work_imbalance` of an indexed run: 1.22 against the limit of 1.5, and 2.1 with half of the workers idle |

## Fixed

| Finding | Fix |
|---|---|
| A misspelled label in `deltaspan.disabledRemedies` was ignored, which falsifies a measurement | It is refused (`RemedyTest`) |
| The forest's verifier took over 10 times the forest on power-law graphs | About 4 times (certificate-checks.md) |
| Routes through large zero-weight regions made thousands of calls | A sixth of the calls and a thirteenth of the arcs (routes.md) |
| `IndexedWaveRunnerTest` repeated `WaveRunnerTest`, and mixed cases, graphs and checks | Seeds, sources and `NO_HUBS` are shared; `IndexedJobs` and `GridGraphs` hold the rest |
| Reductions of one value, positional `WorkCounters` and a second saturating addition | `Reductions`, `WorkCounters.ofWork`, `WeightFormat.add` |
| Metaphors in the verifier (coins, heads, exits) | Renamed |

## Left, with reasons

| Finding | Why it stays |
|---|---|
| Two Δ-stepping loops: `DeltaStepping` and `LaneSearch` | They share the bucket schedule and the barrier's report. A distance per slot and packed savings per row have no common inner loop (source-lanes.md). The full graph, the top graph and restored columns all use one `CellSearch` |
| Three contract-by-label steps: the partitioner's distributed and local ones, and Borůvka's | The first two sum parallel edges and build adjacency lists; Borůvka keeps the lightest and never moves an edge. Only the name is common |
| `IntLaneSweep` and `LongLaneSweep` are near duplicates | Generic code boxes vectors (vector-boxing.md) |
| `verify` has its own union-find, label table and ghost exchange | A check must not share the kernel's errors |
| Hand-written counting sorts, `KeyedRowHeap` and `VertexTable` | fastutil has no grouping sort, no heap of inline pairs and no batched lookup |
| `engine.index` uses the wave's stored format and totals from `engine.sssp` | The dependency points one way; a package of their own would only move files |
| Arc indexes within one worker or cell are `int` | Global counts are `long`. The limit takes over 30 GB for one thread |
| The distance verifier exchanges all boundary masks per crossing of a zero-weight path | No workload has shown it (certificate-checks.md) |
