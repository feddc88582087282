# Partitioning without coordinates

## Problem

The index keeps every boundary vertex in its core, and the depot run's time follows the core's size.
The input has no locality in ids or row order, so at first every arc crosses the network. The goals
were about 1% boundary vertices on `transport-26`, about 25 s on 32 workers, and 64 bytes per edge.

All times are from one 32-core AMD EPYC host that was shared, at load averages from 20 to 100. So
they are CPU seconds of the worker threads unless stated, and they vary by about 15%. Each figure is
one run unless stated. Boundary shares do not depend on the load of the host; between two graph seeds
they vary by about 2% of their value.

Besides the standard graphs, these were used, with 4 M vertices, hashed 63-bit ids and shuffled rows:

| Name | Shape |
|---|---|
| grid | Square lattice, weights 100 to 299 |
| small world | The grid; one vertex in 200 has an edge of weight 20,000 to a random vertex |
| airports | The grid; one vertex in 8,000 has 40 such edges |
| cities | 4 nearest neighbors of points around 2,000 centers of Zipf sizes |
| wild, wild sparse | 8-neighbor lattice, and a grid with 70% of its edges; weights log-uniform over 12 orders of magnitude |

[load-cost.md](load-cost.md) has later changes to the refinement and to the gathered graph.

## Design

**One breadth-first contraction instead of many matching levels.** Pairwise merging needs about seven
distributed levels to shrink a graph a hundredfold, each with several messages per arc. Growing
clusters from random seeds (Miller, Peng and Xu) does it with one message per arc, and the same
messages give the exact coarse edge weights. Its clusters are poor, since they ignore cuts, so the
quality has to come from refinement. The matching variant was not built.

**Bands instead of moving regions.** Moving each region to one worker makes refinement local inside
it, but with 1,000 workers nearly every border is between two workers. Instead the topology stays where
the hash put it, and only a band around each border (10 to 15% of the vertices per round) goes to a
worker. Assigning each vertex to its nearest other cell makes the bands disjoint, so all pairs of
cells are refined at once, without an edge coloring. Weights and edge ids move once, to the final cell.

**The same primitive bisects the coarse graph**: "gather these subgraphs, return a side per vertex"
serves recursive bisection, band refinement and the splitting of overloaded cells.

Borůvka's contraction is not shared with this one. It works on cells and keeps the cheapest edge,
while this one works on hashed vertices and sums edges.

## Quality, change by change

`transport-22`, 71 cells of at most 65,536 vertices. Squares would give about 1.47%.

| Change | Boundary |
|---|---|
| Clusters and recursive bisection, before refinement of the input graph | 2.11% |
| Multilevel Fiduccia-Mattheyses search in the bands, 3 rounds | 1.85% |
| The same, 8 rounds | 1.83% |
| 3 rounds, and also a new bisection of each band | 1.83% |
| The same with bands of 80% instead of 20% | 1.83% |
| Maximum flow on boundary vertices, without local search | 1.65% |
| One local search, then flows (chosen) | 1.63% |
| Local search in every flow round too | 1.63% |

Local search had reached the edge cut of squares, yet had a quarter more boundary vertices. The first
guess was the orientation of the cells: on this lattice a diagonal border cuts slightly fewer edges
than an axis-parallel one of the same length, but has 41% more vertices. A picture of the cells showed
mostly axis-parallel borders that meander to use missing edges. So the objective was wrong, more than
the search. The flow minimizes boundary vertices exactly; the edge cut rises by 3%. On cities it went
from 0.40% to 0.35%. With bands of 20%, about 5% of the minimum cuts violate the load range and are
dropped; with 10% it is 1 to 2%, at half the time and 1% more boundary.

Parameters, on two other seeds (1.596% and 1.635% with the settings of that time):

| Change | Boundary | Kept |
|---|---|---|
| No refinement of the coarse graph | 1.598%, 1.638% | Refinement stays; it also marks the border, which saves 3 bytes per edge |
| No local search on the input graph | 1.601%, 1.652% | The search stays: cities gained 4% from it |
| One flow round instead of two | 1.618%, 1.655% | Two |
| 1 trial per bisection instead of 3 | 1.632%, 1.674% | |
| 10 trials | 1.580%, 1.582% | Up to 10, within an arc budget |
| A quarter of the initial seeds | 1.581%, 1.603% | No: see Kronecker below |

Wrong guess: that the initial density of seeds sets the cluster size. On a planar graph the growth
rate of the seeds does. Densities 16 times apart gave 125 to 168 vertices per cluster.

## Long edges

Wrong guess: that refinement would repair clusters that had grown over a long edge. It does on the
transport graphs, where such edges are rare, but not where most clusters have one.

| Rule for growth | Small world | Airports | Wild sparse |
|---|---|---|---|
| Every edge | 11.9% | 18.9% | |
| Not over an edge of 4 to 16 times the sender's median | 2.38% | 6.67% | 0.56% |
| Long at either end, and at most 5% of the arcs (chosen) | 2.38% | 1.93% | 0.51% |

The grid alone has 1.41%, and the ends of the long edges add 1.0% and 0.5%, so nothing is left to
gain there. An airport's median edge is long, which is why the other end must decide too. Wild has
1.58%, like the transport graph. Bremen has 0.30% in 6 cells (0.26% with the second rule).

**Still open:** a small world whose long edges have ordinary weights stays at 11.9%. The remedy would
be a second attempt that gathers each cell and clusters it by edge multiplicity.

## Graphs without locality

The first stop rule looked only at the share of arcs that a contraction keeps. `kronecker-26` passed
it with 23%, was contracted again into a few giant clusters, and those were split by hash: 209 cells
of 6,096 to 220,090 vertices, 45.4% boundary. With a limit on the clusters' mean degree and four times
the initial seeds, it has 192 cells of 88,942 to 221,417 vertices and 39.7% boundary. Its 323,915
hubs leave 12.6% of the edges cut.

One load measure bounds vertices and edges: the degree, but at least a floor. Lowering the floor as far
as the vertex limit allows narrowed the cells of `kronecker-22` from 443,223–884,127 edges to
561,160–798,638.

The second level, which only very large graphs or clusters need, was forced on `transport-24` with
1,131 cells: 3.71% instead of 3.56%, with only 20 clusters per cell. Scale 31 was not run.

## Time and memory

`transport-24`, 6 workers, the three versions side by side, with identical boundary and cut:

| Change | Dictionary | Arcs | Clusters | Moving edges | Total |
|---|---|---|---|---|---|
| First version | 34.2 | 14.3 | 24.3 | 16.3 | 155.9 |
| Varints without a branch on the length | 28.1 | 14.3 | 24.1 | 15.4 | 142.7 |
| Decode 256 records, then access the tables; one cache line per dictionary entry | 15.2 | 9.1 | 13.8 | 8.4 | 102.3 |

The cost was cache misses that decoding kept from overlapping. The profile is now flat: the flow's
global relabeling has 8%, and no other line has 3%. Relabeling after 10%, 25%, 50% and 150% of the
nodes took 3.1, 2.8, 3.9 and 4.9 s for the flows of `transport-22`; the setting is 20%.

The live heap of `transport-24` between steps is 31 bytes per edge at the start (the parsed input), 13
after the dictionary, 35 at most while partitioning, and 21 before the cells are written. The load
completes with G1 in a heap of 55 bytes per edge. The parsed edges are bit-packed as soon as they
have handles, and stay on the worker that read them.

On the wire, `transport-26` on 32 workers takes about 71 bytes per edge: dictionary 9, arcs 15,
clusters 13, refinement 10, moving edges 20, vertices and directory 4.

`transport-22` on 1,000 worker threads in one process gives 255 cells and 3.28%.

## On a cluster

`transport-26` from its text file in an import directory, on 8 node processes with 4 threads and a
2,000 MiB heap each (63 bytes per edge), at a host load average of 34 to 44: **60.0 s** from the command
to the acknowledgment. An earlier run, at a load average of 54 to 67 with 2,200 MiB heaps, took 70.4 s.
Both had a timer with one all-reduce after each step. The result has 288 cells, **0.87%** boundary
vertices (squares: about 0.79%), 0.28% cut edges and 9.9 bytes per edge on disk.

| Step | Wall, s | CPU, s |
|---|---|---|
| Dictionary | 11.2 | 116 |
| Arcs | 4.0 | 59 |
| Clusters | 4.5 | 71 |
| Recursive bisection | 5.3 | 26 |
| Refinement | 10.1 | 162 |
| Moving vertices and edges | 6.7 | 99 |
| Cells and directory | 7.1 | 92 |
| Sum, without parsing and the final replication | 49.0 | 625 |

The CPU time amounts to 20 s on 32 idle cores, which has not been measured. The next gains: the first
bisections run on one worker while the others wait, and the second flow round costs 55 CPU seconds for
1% of the boundary.
