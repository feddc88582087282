# `verify` rejected a correct forest that has the vertex -1

**Found by** an independent tester of the engine.

**Symptom.** `valid false` for Kruskal's forest, if the vertex -1 was on a cell's boundary.

**Cause.** `LightestEdges` names groups by vertex ids, and took the neighbor -1 for "no edge".

**Fix.** A missing edge has the edge id -1, which no edge can have. The other sentinels of -1 in the engine are compared with addresses,
labels or distances, never with vertex ids.

**Test.** `ForestVerifierTest.acceptsOnlyKruskalsForestWhateverTheVertexIds`.

**Cost.** None.
