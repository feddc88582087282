# The index build failed when shortcuts raised a vertex's degree

- **Found by** the independent tester of the engine, who constructed the graph from the code.
- **Symptom.** `index_state` became `failed` with an `ArrayIndexOutOfBoundsException` on a valid graph of 509 vertices.
- **Cause.** `CellContractor` tested the degrees once per pass. A vertex gained shortcuts while it waited, and then seeded a `Region` that had no room for its neighbors.
- **Fix.** The degree is tested again when a vertex becomes a seed. Every other inner vertex already passes a test for room, so all arrays of a region's size are safe.
  A reading of the contractor's other fixed-size arrays found no second cause.
- **Test.** `UnusualGraphsTest.indexesAVertexThatGainsManyShortcuts`.
- **Cost.** None: such a vertex has too many arcs to be contracted, unless pruning removes most of them.
