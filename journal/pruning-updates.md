# Pruning after a small change

**Problem.** The build of a derived snapshot pruned all cells again, since a heavier edge may break the walk that beats a pruned edge anywhere.
On `skips` and `express` that was most of a what-if. Roads and `transport` are not pruned.

| Option | Why not, or why |
|---|---|
| A slack per pruned arc, less the sum of all increases in its dependents (the [first design](stored-formats.md)) | Closing 20 edges of `skips` adds about 300, and most links of three steps have a slack below 10. So nearly every short link of seven cells would be searched again, and each pruned arc would store four bytes |
| Two searches from the change, up to the largest pruned weight; an arc outside their ellipse is safe | It stores nothing and suits `skips`. The units of `express` span seven orders of magnitude, so its radius covers the graph |
| Only walks within the arc's own two cells | Loses the links near corners, in every index |
| **Prune the neighborhood again, with the same code** | Chosen: no certificate, and no decay along a chain |

Only the last was built; the others were rejected from the generators' weights.

The first design assumed that a walk over clusters can reach a neighbor's neighbor. It can enter one, but no halo has an arc that leaves it. So a walk lies in the cell that found it and in
that cell's neighbors, and the cells' ghosts are the whole dependency graph. A heavier arc has its cell and the neighbors decided anew. Their halos need a further ring:
19 cells on a plane, whatever the graph's size. An arc counts even if it is pruned itself, since walks use the edges that later rounds remove.

Lighter and added arcs need no search, and neither does a change in a cell without hubs if only the hubs' edges were pruned. Those builds stay on the changed cells' nodes.

On `express-21` in 81 cells, in one process, the full build took 81.5 CPU-seconds with its compilations. Five successive changes that made 20 edges heavier took 6.7 to 15.5,
read 11 to 25 cells and contracted 3 to 7. A lighter one took 1.8 and read one. After all six, the cells' cores had 0.2% more arcs.

**Not solved.** The search is a collective stage of all workers. On `flights` every cell is a neighbor, and on `terminals` every cell has hubs, so a heavier arc still has all cells pruned,
as does a new hub. Only the cells whose pruned arcs differ are contracted.
