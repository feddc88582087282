# Routes through a dense zero-weight region became ten times slower

**Found by** a model tester who did not write the code, in [the bounded tracer](../bounded-routes.md) before its release.

**Symptom.** 300 routes on 1,500 vertices and 210,000 edges, an eighth of them of weight 0, took 25 to 34 s, and 2 to 3.5 s in 0.3.0. The answers were right.

**Cause.** A cell walks depth-first, and its prefetching left one arc for each pending requested vertex, which needed room for about 70.
A cell does not know what the tree has, so each round sent the same region again and answered few requested vertices.

**Fix.** `CellWalker` counts the candidates of the requested vertices first, and prefetches only with the rest of the source's share.

**Test.** `RouteTracerTest.answersRequestedVerticesBeforePrefetchingInDenseZeroWeightRegion`: 7 rounds and 20,284 arcs, against 69 and 188,941 without the fix.

**Cost.** Two more scans of each requested vertex's incoming arcs, which were not timed. The routes above take 2.6 s, against 1.1 s in 0.3.0 (one run each, on a shared host); the rest of that difference was not profiled.
