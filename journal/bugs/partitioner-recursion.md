# The load of a skewed graph never finished

**Found by** the measurements of `kronecker-26`; an independent tester traced it.

**Symptom.** The load stayed at "finding cells" until a node ran out of heap. Release 0.1.0 loaded the same graph.

**Cause.** `Partitioner.partitionLevel` contracted a graph until it was small enough to gather. Clusters do not grow over long arcs, so
small clusters that only long arcs connect never merge, and the size reached a fixed point. Each level kept its graph on the heap.

**Fix.** A level that keeps more than 80% of the vertices is the last. It is bisected if its arcs fit one worker, and else packed
like a graph without locality. `LongArcs` also computed a vertex's limit once per received arc, which is quadratic in its degree; it now
intersects two bit sets. The index's levels end when one keeps too many arcs, and each Borůvka round halves its bound, so those loops were left alone.

**Test.** `ContractionProgressTest`: 10,000 cliques on long edges around a core. Without the fix it stays at 9,546 clusters.

**What failed.** Kronecker graphs of scale 18 and 19 in a small budget do not reach the fixed point.

**Cost.** None for graphs whose levels shrink: they get the same cells.
