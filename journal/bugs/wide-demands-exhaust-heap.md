# Demands of very different magnitudes exhausted a heap

**Found by** a model tester who did not write the code.

**Symptom.** The demands 333.33 and 3.3e-251 on a route of 380,000 edges caused an `OutOfMemoryError` in a node of 256 MiB.

**Cause.** Such an exact flow has many words. The tracer did not count the flows of a tree's nodes, and the totals reserved their memory only after they had grown by a whole tree.

**Fix.** The tracer's limit includes one flow per node; up to four words fit into the memory of its rounds, so the limit for ordinary demands is unchanged.
The totals count a tree's new arcs and reserve them first. If that fails, the task ends before the tree, and the request's thread waits for the memory or refuses the request. Demands are converted to words one at a time.

**Test.** `BoundedRoutesTest.chargesWordsOfWideDemandsBeforeAllocatingFlows`. Without the fix it fails because the tracer accepts the longest route; its run did not exhaust the heap, as the tester's script does.

**Cost.** One more hash lookup per arc, and a tree that had to wait for memory is traced again. Neither was timed.
