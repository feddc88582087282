# An export through a zero-weight hub exhausted the heaps of most nodes

**Found by** a model tester who did not write the code.

**Symptom.** `export --sum` of 100 rows through a hub of a million zero-weight edges made three or four of five nodes exit.

**Cause.** A cell returned every level arc of a hub, for 16 sources at once, and the tracer checked its limit only in the next round. After an exhausted heap, the call went to the next replica node.
`path` read all arcs of a hub in one response too.

**Fix.** Each cell gets a share of the tracer's free bytes, and returns a cursor at that limit ([design](../bounded-routes.md)). The export is refused with the amounts. `path` reads such a vertex in pages and sorts
its arcs on disk, so it and `distance --sum` answer at a hub of 5 million edges on nodes of 512 MiB. A call that lacked memory is not repeated on other nodes.

**What failed.** Halving the targets after each overflow took up to 20 s to refuse a whole cell's predecessors. A tree of mostly level arcs is now divided by 32.

**Tests.** `BoundedRoutesTest.refusesBulkRoutesThroughZeroWeightHubAndStillFindsItsPath`, `RouteTracerTest.boundsResponsesAtZeroWeightHub`, `PathTracerTest.readsZeroWeightStarInBoundedPages`,
`ScatterGatherTest.doesNotRepeatRequestThatExhaustsAHeap`.

**Cost.** A read that meets an exhausted heap fails, where another replica node might have answered.
