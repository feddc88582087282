# The load's time and memory

A load of `transport-26` from text took 60 s, exactly its limit, and admission knew nothing of vertices. The host (32 cores
of an AMD EPYC) was shared, so times are thread CPU seconds, from one run each. [partitioning.md](partitioning.md) has the
design.

## Time

`transport-24` on 8 workers took 180 s: border refinement 40, dictionary 29, cells and directory 27, clusters 20, arcs 20,
moving edges 18, bisection 8. No method had more than 7%. The choice was therefore among whole steps.

With [more index levels](index-levels.md), the boundary costs only the groups' sweeps, about a fifth of a depot run. So 5%
more boundary costs 1% of that run, and the last refinements no longer repay their time.

`transport-23`, seed 5, 4 workers, 36 cells:

| Refinement of the input graph | Other change | Bands, s | Bisection's critical path, s | Boundary |
|---|---|---|---|---|
| Local search, then two flows (before) | | 9.5 | 0.94 | 0.747% |
| Local search and one flow | A second contraction | 6.8 | 0.19 | 0.779% |
| Flows until one gains less than 30%, bands of 10% | A quarter of the trials | 4.5 | 0.64 | 0.772% |
| The same with bands of 6% | | 2.9 | 0.94 | 0.773% |

Narrow bands cost more in small cells. `transport-22` in 193 cells has 2.81% as before, and without the local search 2.85%
with bands of 15% and 3.02% with 6%. The setting is 8%. The gathered graph is now limited to 1 million arcs instead of 4,
because all other workers wait for its first bisections.

Wrong guess: that chunks which fit the L2 cache would speed up the dictionary and the moving of edges. Chunks of 262,144,
32,768 and 8,192 edges took 13.5, 13.2 and 14.6 s for both. Chunks stay large, since each costs five dense supersteps.

## The second contraction

From about 20 million vertices, the graph of clusters is contracted again. A sea lane between two clusters was then an arc
of weight 1, like many contacts of adjacent clusters, so a cluster of clusters could grow over it. A contact over a long
arc now stays long. This came from reading the code; its gain was not measured by itself.

## Memory

The live heap after a full collection, at scale 22 on 4 workers, peaks at 656 MB for the transport graph, while it is
partitioned. For the Kronecker graph, with as many edges and 40% of the vertices, the peak is 599 MB, in the dictionary
pass, where the parsed input takes 32 bytes per edge.

| Graph | G1 heap | Heap that the model requires | Result |
|---|---|---|---|
| `transport-20` | 228 MiB | 227 MiB | Completes |
| `transport-22` | 780 MiB | 908 MiB | Completes |
| `kronecker-22` | 750 MiB | 920 MiB | Out of memory |

The last row is why the model counts at least one vertex per four edges. These heaps also held the written parts.

A load does not complete in 32 bytes per edge. The arcs (16 bytes per edge) and the packed input (11) are live together, so
that would need one of them on disk.
