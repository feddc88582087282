# Review of `graph` and `engine`

All main source of both modules was read by a model that had not written it, for exactness first and then for structure.

## Exactness

Reading found no wrong answer. It covered saturation in lanes, shortcuts and sums; `int` counts; the witness rule under ties
and zero weights; directed graphs; and float64. These tests were added to provoke one:

| Test | What it reaches |
|---|---|
| `IndexPropertyTest`, many levels | Three or four levels over 250 to 350 cells from the real partitioner, with hubs, both directions and six weight styles |
| `IndexPropertyTest`, distributed top search | Δ-stepping over at least 8 groups and 2,000 arcs, on up to 12,000 vertices and 39 hubs |
| `IndexPropertyTest`, lane limits | Distances and ranges that cross 2^30, 2^31, 2^32, 2^62 and the format's limit in steps of 1 |
| `IndexBalanceTest` | `work_imbalance` of an indexed run: 1.22 against the limit of 1.5, and 2.1 with half of the workers idle |
| `DirectedLanePropertyTest` | Lanes on sparse directed graphs with many vertices that are cut off from the landmark in either direction |

None found a wrong answer, also with 120 large seeds instead of the 12 of CI. To see whether the lane tests can fail, three
errors were planted: the checksum's limit too high by 1, the offset limit too high by 2, and no margin for the largest weight.
The new tests caught all three; the earlier test of weight scales caught only the last.

The row-major and wide sweeps, restricted sweeps, the spilling load, the numbered base case, directed lanes and deferred updates were
read as they landed, without a finding.

## Fixed

| Finding | Fix |
|---|---|
| A misspelled label in `deltaspan.disabledRemedies` was ignored, which falsifies a measurement | It is refused (`RemedyTest`) |
| The forest's verifier took over 10 times the forest on power-law graphs | About 4 times (certificate-checks.md) |
| Routes through large zero-weight regions made thousands of calls | A sixth of the calls and a thirteenth of the arcs (routes.md) |
| `IndexedWaveRunnerTest` repeated `WaveRunnerTest`, and mixed cases, graphs and checks | Seeds, sources and `NO_HUBS` are shared; `IndexedJobs` and `GridGraphs` hold the rest |
| Reductions of one value, positional `WorkCounters` and a second saturating addition | `Reductions`, `WorkCounters.ofWork`, `WeightFormat.add` |
| Metaphors and misleading names: coins and exits in the verifier, `CellDraft`, `StepReport`, a third `Contraction`, `firstCells` for members | Renamed |
| `CoreSearch` and `ReplicatedSearch` each routed their seeds | `SeedRouter` |
| A bare `ArithmeticException` for 2^31 arcs on one worker of a load | `INSUFFICIENT_CAPACITY` |
| A wave loaded all upper levels before it compared them with the budget | It stops at the first that does not fit |
| Dead: `Bisection.getCost`, `MergedGraph.getMemoryBytes`. `NO_HUBS` lacked the comment of a switch | Removed; written |

## Left, with reasons

| Finding | Why it stays |
|---|---|
| Two Δ-stepping loops: `DeltaStepping` and `LaneSearch` | They share the bucket schedule and the barrier's report. A distance per slot and packed savings per row have no common inner loop (source-lanes.md). The full graph, the top graph and restored columns all use one `CellSearch` |
| Three contract-by-label steps: the partitioner's distributed and local ones, and Borůvka's | The first two sum parallel edges and build adjacency lists; Borůvka keeps the lightest and never moves an edge. Only the name is common |
| `IntLaneSweep` and `LongLaneSweep` are near duplicates | Generic code boxes vectors (vector-boxing.md) |
| `verify` has its own union-find, label table and ghost exchange | A check must not share the kernel's errors |
| `RadixSort` beside fastutil's `radixSortIndirect` | 41 to 65 against 102 to 120 ns per row, for 700,000 rows of weight and edge id (thread CPU time, shared host) |
| Hand-written counting sorts, `KeyedRowHeap` and `VertexTable` | fastutil has no grouping sort, no heap of inline pairs and no batched lookup |
| `engine.index` uses the wave's stored format and totals from `engine.sssp` | The dependency points one way; a package of their own would only move files |
| Arc indexes within one worker or cell are `int` | Global counts are `long`. The limit takes over 30 GB for one thread |
| The distance verifier exchanges all boundary masks per crossing of a zero-weight path | No workload has shown it (certificate-checks.md) |
