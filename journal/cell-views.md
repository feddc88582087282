# Two views of a cell, and what relies on the weight order

**Problem.** A cell's edges are stored by (weight, edge id), so new weights rewrite its topology. Storing them in another order would have touched every
class of the engine that read `Cell` or `PackedCell`, and nothing said which of them need the order.

**Design.** The engine reads a cell through two classes, and `LayeringTest` forbids any other way.

| View | Content | Users |
|---|---|---|
| `CellArcs` | Decoded arrays, one arc per open direction, in a `Direction`, in any deterministic order | `SearchGraph`, the pruning and contraction of the index, the check of distances |
| `EdgesByWeight` | The rows in place, by (weight, edge id) | Trees and their check, routes, the landmark's filter |

One view for both was rejected. Trees and routes read packed columns at a third of the memory, and need the order; the others need arrays and no order.
With two types, a user's need for the order is in its signature. The hot loops read the same arrays and packed columns as before.
A tree of `transport` at scale 21 took a median of 0.46 CPU seconds before (0.36 to 0.74) and 0.50 after (0.37 to 0.59), in nine alternating runs on a busy host.

To check that the users of `CellArcs` need no order, its decoder was changed to shuffle the arcs. All 241 cases of `CellArcsTest`, `PlainBatchTest`, `IndexPropertyTest`,
`PrunedShapesTest`, `EdgePrunerTest`, `CellContractorTest` and `DistanceVerifierTest` passed. The lists below come from reading the code.

## What relies on the weight order

A wrong answer follows without the order. All of these read `EdgesByWeight`, or implement it.

| Place | Reliance |
|---|---|
| `CellContraction`, `FilterBoruvka` | Kruskal's algorithm and its passes scan edges by index. `EdgeRun` merges their output as sorted runs |
| `PassLimits`, `HubLevels` | A limit is the key of the edge at an index, and `countEdgesUpTo` is a binary search |
| `ForestVerifier.checkCell` | Kruskal's algorithm by index |
| `IncomingEdges`, `CellTracer.addCandidates` | A vertex's list ascends by weight, and its scan stops at the first arc that is too heavy |
| `EdgesByWeight.unpackWeights` | Equal first and last weights fill the block |
| `Cell.expandRows`, through `openArcs` | Merges the heavier arcs of two-way rows into the sorted rows |

Stored data and documented output name an edge by its index, or follow that order.

| Place | Reliance |
|---|---|
| `ForestPart`, written by `ForestMarks` | A stored forest is a bitmap by that index. `ForestVerifier` and `SplitEncoder` decode it; the latter with `Cell`, outside the views |
| `SplitEncoder`, `SnapshotExporter` | The manual promises the rows of a forest and of a snapshot by cell, weight and id, also across releases |
| `PrunedCell.prunedEdges` | A bitmap by the index in `CellArcs`. It is in the checkpoint of an unfinished index build, and in the digest by which a derived index shares parts |
| `PartBuilder.buildCell` | That digest also hashes the cell's whole part, so it must cover separate weights |
| `CellSections` | Blocks of sorted weights pack into few bits |
| `EdgeSorter` and `CellBuilder`; `CellEditor.sortRows` | They establish the order, in a load and in a derivation |

Only the time or the layout depends on it.

| Place | Reliance |
|---|---|
| `SearchGraph.orderByWeight` | Skips its radix sort if the arcs are sorted. Its rows must ascend for the chunks of `CellSearch`, so another order costs a sort per decoding |
| `DetourFilter` | Takes the first sixteenth of the edges as the lightest, and its one relaxation pass gives better bounds in ascending order |
| `HubLevels.sampleEdges` | Takes the first edges between hubs as the lightest |
| `InteriorOrder` | Keeps a vertex's first seven neighbors as its nearest, so the local indexes depend on the weights |
| `RemainingGraph` | Its lists follow the arcs' order, so the bytes of an index may change with it. `CoreCell.sortEdges` sorts the cores itself |
| `DistanceBatch.sortBySource` | Undoes the order, and can go once edges are stored by source |
