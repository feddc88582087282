# An accepted load exhausted small heaps

- **Found by** a developer, with `generate transport --scale 22` on five nodes of 128 MiB and two threads.
- **Symptom.** The job failed with "a node exceeded its memory budget", with or without a restart of a node, and some nodes exited.
- **Cause.** The spill store had all of the budget beyond the graph's share. That left a fifth of the heap for the node's own objects and for the bisection of the gathered graph, which takes up to a third of the budget.
- **Fix.** The store gives up the bisection's memory while it runs, and always leaves 16 MiB per worker. The admission of a load counts [the node's own objects](search-in-least-small-heap.md).
- **What failed.** With only the first change, nodes still exited in one of two loads in 128 MiB, and in smaller heaps. With all three, ten loads in 96 to 128 MiB completed, seven of them with a restart.
- **Test.** `MemoryLimitTest.loadsOnFiveNodesWithSmallHeaps`.
- **Cost.** A load near its budget spills more. Beside a node with several threads and less than 160 MiB, it is refused earlier.

`mst` and both kinds of `verify` completed in the least accepted heap on one node with two threads, for six graphs of four models, from 64 MiB up. Their estimates are unchanged.
