# Behind a sentinel weight, all distances were in one bucket

**Found by** the independent tester of the engine, as a hypothesis, and reproduced by a developer.

**Symptom.** If all edges of the source weighed `1e30` or `1e300`, a search without the index relaxed each arc of a grid 24 times at 90,000 vertices, and 52 to 60 times at a million.

**Cause.** A [priority is the rounded distance](sentinel-weights.md), and every distance behind such an edge rounds to the same double. No Δ could split that bucket.

**Fix.** When Δ has reached one unit in the last place and arcs are still repeated, the workers reduce the exact smallest pending distance. The search's priorities are then
differences from it (`PriorityOrigin`), and its schedule starts again. Only the order of the work changes.

**Tests.** `PriorityOriginTest` compares with Dijkstra; 100 seeds had at most 1.3 relaxations per arc. `UnusualGraphsTest.boundsRelaxationsBehindSentinelWeights`.

**Cost.** Each move takes one reduction, and a few small supersteps while Δ adapts again.

**Limit.** The lanes of a `RowTable` share one schedule and have no origin. Without the index, they give way to single searches above 9 relaxations per arc.
