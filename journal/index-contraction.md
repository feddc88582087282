# Contracting one cell

Goal: at most 50 core-µs per vertex, the smallest core, and few arcs for the sweep. Times are CPU time of one thread
on a shared 32-core AMD EPYC with a load average of 15 to 190, so they vary by about 30%; counts are exact. Unless
stated, the input is cell 100 of `transport-26`, seed 1: 239,579 vertices, 948,109 edges, 1,815 boundary vertices.
"Arcs" are in-arcs per contracted vertex. Core edges include 4,771 cut edges.

## Witnesses: Dijkstra or distance matrices

The first version (694298f) ran a bounded Dijkstra search per neighbor, and one per hub to prune hub edges. Weaker
searches did not make it faster: superfluous shortcuts raise the degree, and with it the cost of every later search.

| Witnesses | µs per vertex | Core vertices | Core edges | Arcs |
|---|---|---|---|---|
| Dijkstra, settle limit growing from 2 to 64 | 59 | 2,138 | 12,732 | 8.29 |
| Dijkstra, two hops only | 55 | 14,246 | 120,494 | 8.75 |
| Dijkstra, settle limit growing more slowly from 3 | 99 | 4,667 | 33,648 | 8.98 |
| **A SIMD distance matrix per region** | 7 | 2,119 | 12,434 | 7.34 |

The second and third rows also used another pass schedule and allowed a growth of 10 edges.

Contraction preserves distances, so a distance computed once stays a valid witness, even through vertices contracted
since. Three Bellman-Ford sweeps give bounds for all pairs of a region of 256 vertices, with no heap and few branches.
The matrix also prunes hub edges, so the searches from hubs could go: about 50,000 hub edges per cell end as 1,200 to
1,600. Alternating on cell 150, cold JVM: 60.9, 61.4, 58.8 µs against 10.7, 10.3, 11.0. AVX2 gives the same counts, at
8.1 to 9.7 µs against 7.9 to 8.9 with AVX-512 (warm JVM, three other cells).

A matrix cannot say whether a path of equal length avoids the contracted vertex. `WitnessFinder` accepts one whose
first arc is another one and positive. Zero-weight ties therefore keep their shortcuts.

## Each choice by itself

Measured against a prototype with 9.0 µs, 2,110 core vertices, 12,532 core edges and 7.33 arcs.

| Change | µs | Core edges | Arcs | Kept |
|---|---|---|---|---|
| 2 sweeps instead of 3 | 8.8 | 13,180 | 7.47 | no |
| 4 sweeps | 9.5 | 12,373 | 7.31 | no |
| Regions of 128 vertices | 8.3 | 12,616 | 7.39 | no: a one-way grid's core grows by 30% |
| Regions of 512 vertices | 11.8 | 12,595 | 7.30 | no |
| No second ring of vertices as extra matrix rows | 6.9 | 12,636 | 7.35 | yes |

Against the last row:

| Change | Core edges | Arcs | Kept |
|---|---|---|---|
| Threshold at percentile 30, 45, 80 instead of 60 | 12,578, 12,588, 12,556 | 7.28, 7.32, 7.41 | 70; 30 took 10.3 µs, 80 took 7.4 |
| No level in the priority | 12,677 | 7.54 | no |
| Removed edges subtracted from the priority | 12,415 | 7.32 | yes |
| Ties examined for every priority | 12,520 | 7.32 | no: 11 µs |
| Arcs pruned on ties too | 12,450 | 7.34 | no |
| Edge growth of 0 or 6 instead of 2 | 12,516, 12,802 | 7.30, 7.40 | no; 2,253 and 2,035 core vertices |

Ties are examined before a vertex is declared blocked. Without that, a unit-weight grid keeps 85,338 of 160,000
vertices instead of 2,276. Ending the passes when they shrink the graph too little for their cost takes a cubic lattice
from 106 to 12 µs per vertex, for 6% more core edges and 68% more core vertices.

Wrong guess: that a good order would reach 4 to 5 arcs. No priority tried got below 7.28. The lattice has 3.4 edges per
vertex that are shortest paths, before any shortcut.

The defaults also suit a group of 18 cells (41,527 vertices, 7,328 on the boundary, 206,724 edges): 0.4 s, 8,502
vertices and 51,881 edges left. Growth 12 leaves 8,051 and 54,317; 6 sweeps leave 8,412 and 50,984.

## Other graphs

| Graph | Vertices, edges | µs per edge | Core vertices, edges | Arcs |
|---|---|---|---|---|
| Bremen, directed, no boundary | 40,461, 86,475 | 1.9 | 0, 0 | 1.6 |
| Chain | 200,000, 199,999 | 1.1 | 2, 1 | 2.0 |
| Star with 2,000 medium centers | 200,000, 399,998 | 0.8 | 1, 0 | 1.6 |
| One-way grid, 1,596 on the boundary | 160,000, 319,200 | 13 | 3,607, 65,506 | 5.0 |
| The same grid, weights 1 to 10^12 | 160,000, 319,200 | 0.9 | 1,807, 2,687 | 1.8 |
| The same grid, unit weights | 160,000, 319,200 | 5.5 | 2,287, 15,237 | 6.0 |
| Cubic lattice | 200,000, 596,577 | 4.0 | 112,090, 580,551 | 7.0 |
| `kronecker-22`, cell 0 | 58,156, 884,127 | 0.9 | 36,293, 870,824 | 2.0 |
| Random, mean degree 6 | 333,333, 999,999 | 3.9 | 252,764, 1,041,988 | 3.1 |
| Random, mean degree 40 | 50,000, 1,000,000 | 3.3 | 50,000, 972,619 | |

## Roofline

A vertex is visited in three passes on average. By estimate, that is 1,500 vector loads for the matrices and 200 lookups
for 3.7 priorities and one contraction: about 1 µs at one load per cycle. The measured 7 µs are far from that. The
prototype spent 44% in the matrices (copying arcs included), 44% in priorities and list updates, and 12% in growing
regions. The likely cause is mispredicted loops over lists of eight arcs. The build is now 7 times below its target.

## The sweep's order

The sweep's rows (64 lanes, 256 bytes) did not fit the L2 cache. Misses per vertex are from a simulated LRU cache of
3,000 rows.

| Order | Slots | Misses |
|---|---|---|
| By local index, after a depth-first visit of missing neighbors | 29,170 | 0.70 |
| The same, by a preorder of the tree of lowest upper neighbors | 21,881 | 0.52 |
| The same, by the tree of nearest upper neighbors | 32,015 | 0.43 |
| Kahn's order with a stack | 16,755 | 0.27 |
| The highest 1% first, then Kahn's order | 26,590 | 0.36 |
| **Kahn's order, continued by local index when nothing is ready** | 12,460 | 0.21 |

The first and last rows alternating on cell 150, median ns per vertex and source: 2.12, 2.13, 1.76 against 1.44, 1.41,
1.35. Aligning the rows to 64 bytes lowered the best time from 0.89 to 0.75 ns, but the median only within the noise.

## Entry arcs: tried and removed

A source outside a cell needs only the arcs that are tight for some core vertex: 3.5 per vertex instead of 7.3.
Commit 797f5af selects them with one SIMD sweep per 64 core vertices; 78610ef removes it. Half the arcs gave only 10 to
15% of the sweep's time (1.77 to 1.55 ns in the old order, 1.07 to 0.96 in Kahn's), so the arcs are not its main cost.
Selection took 9 µs per vertex, which more than 100 depot runs would have to repay.

## Fast first passes

With all 32 hardware threads of an idle host busy, a cell of `transport-26` takes 9 µs per vertex, against 5 alone, and
the cells are 20 of the build's 28 s. The profile is flat: matrices 26%, priorities 14%, finding shortcuts 10%, building
the lists 9%, compiling the sweep 8%. Of 2.4 visits per vertex, two are in the first three passes.

The times are medians of CPU-time ratios to the previous code, alternating in one JVM on a busy host, where they vary by
about 0.05. The input is a cell of `transport-20` with 172,686 vertices, which had 7.50 arcs per vertex. Each row adds to the first.

| Change | Time | Arcs | Kept |
|---|---|---|---|
| Lists built by appending and then merged; one flat matrix that starts from the arcs; one loop over a vertex's pairs; a SIMD scan for the next vertex; regions grown without a branch | 0.94 | 7.48 | yes |
| Two sweeps, backward first | 0.85 | 7.53 | in the first three passes |
| No test for a tie where fewer than one shortcut in eight has one | 0.93 | 7.53 | in those passes, at one in ten |
| That, and regions of 128 vertices in three passes | 0.83 | 7.59 | yes |
| That, with a first threshold of 10 and percentile 85 | 0.82 | 7.75 | no; threshold 6 |
| Regions of 64 vertices in two passes, without the first row | within the noise | 7.65 | no |

Together: `transport` 0.77 (7.61 arcs), with two weights per row 0.85, `float` 0.81, `raster` 0.71 and `layers` 0.90, with 1 to 2% more
arcs and no larger core. Wrong guess: that fewer passes would save time in proportion. A higher threshold contracts more
vertices per visit, but their shortcuts make every later visit dearer.

Pairs with a hub had been counted as ties, because an undirected hub has no matrix row. That happened to switch on exact
priorities near the top of the hierarchy; correcting only the statistics doubled the core. The estimate now tests such
a pair from its other end.

Listing a vertex's unbeaten pairs once, without a branch, for both its priority and its shortcuts, and replacing the streams of
a pass by loops, gave another 0.95 on `transport`, 0.92 on `layers` and 0.99 with two weights per row.

## A second round

The goal was 2.3 times less CPU time, which a prototype had reached on an AMD EPYC. **It was missed: the gain is 1.2 to 1.4.**
Each figure is a median ratio to 13cda3d7, alternating in one JVM on a 2.8 GHz Xeon with a load average of 40 to 120; equal code differs by 0.06.
The inputs are cells and groups of the shapes at scale 20, seed 5, and of France.

| Design | `transport` cell | Its arcs per vertex (7.58) | Elsewhere |
|---|---|---|---|
| The prototype: each list in 32 lanes of AVX-512, 16-bit matrix, static arrays, higher thresholds | 1.6 to 1.85, with the sweep's compilation | 7.76 | No ties, doubles, AVX2 or degree above 32. Core edges: `raster` +27%, `express` +13% |
| Each region as an adjacency matrix with bitsets, 16 bits, a second matrix of 30 bits for near ties (fb75600b, removed in a92e8cad) | 1.1 to 1.35 | 7.66 | Water 0.5 to 0.6, `express` groups 0.55 to 0.65, `transport` groups 0.8 |
| **The lists of before, with the changes below** | 1.3 to 1.4 | 7.60 | `float` and France 1.25 to 1.3, `transport` groups 1.2 to 1.3, water 1.1 to 1.2. Cores within 3% |

The adjacency matrix was meant to give the prototype's gain on any processor and at any degree. It needs no search, but copying a region's arcs
in and out costs as much, and its weights take 590 KB. Nanoseconds per vertex by phase, with the prototype's thresholds:

| | Lists | Region and scaling | Sweeps | Pruning | First priorities | Contracting | Storing, result |
|---|---|---|---|---|---|---|---|
| Prototype | 686 | 864 | 578 | 57 | 299 | 841 | 38 |
| Adjacency matrix, aligned | 715 | 897 | 642 | 171 | 528 | 1,192 | 478 |

In water, paths differ by 10^-4 to 10^-5 of their length. With 16 bits, each vertex took 370 exact comparisons and the cell three times as long.

| Change to the lists | Gain by itself | Kept |
|---|---|---|
| Priority 4 × added − removed + 2 × level; first threshold 20; percentile 75 | About 1.1, at equal arcs | yes |
| First threshold 30, percentile 80 | Another 1.1, for 1% more arcs, and 5% on `skips` | no |
| SIMD search of a list, a bucket queue, one test of the pairs for priority and shortcuts, flat pruning, packing without a sort, a sweep less in dense regions | 1.05 to 1.1 together; 1.2 in water | yes |
| 16-bit entries where near ties and heavy arcs are rare | 1.1 on `transport`; without the rule, 0.4 in water | yes |
| A pool of exact weights that starts at three per edge | A quarter less allocation; time within the noise | yes |
| A gather per neighbor instead of the scalar pair loop | 0.95 to 1.0 | no |
| A bit matrix that spares most searches before an append | 1.0, and 0.9 in water | no |
| Aligned rows, in a humongous array | 1.04 | no: every piece of a parallel contraction would allocate one |
| No first priorities: contract by degree | 10% less work, for 5% more arcs | no |

Wrong guess: that instruction counts predict the time. Three changes that each removed a tenth of the instructions gained nothing. About
90 loops per vertex end at an unpredictable count, which the prototype's lanes avoid; without performance counters that cause is unproven.
