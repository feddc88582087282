# Pruning edges before the contraction

## Problem

`express` and `skips` have locality, but every link across a border puts both of its ends on the boundary: 12% and 27% of the
vertices at scale 20 in 12 cells, against 1.1% for `transport`. The cores stayed dense, so the index was built and not used, or took
40 ns per distance. Half of these edges are on no shortest path. In `terminals`, the edges of the hubs block the contraction instead.

## Design

An arc is removed only for a strictly shorter walk, so all removals hold at once, also with ties and zero weights.

- **Clusters.** Each cell grows Voronoi regions from random seeds, and sends its neighbors the part of its graph of clusters that is
  near their common border. One search per seed then tests all edges of its cluster, heaviest first, and stops as soon as none can still be
  beaten. Clusters of one vertex make the same code a Dijkstra search per cut edge.
- **Hubs.** The same labels, with the hubs as seeds, give a graph of the hubs. Bellman-Ford from 16 landmarks on that small graph replaces
  the prototype's searches of the whole snapshot.
- **Floats that are rounded outward** bound every length. Keys of the distance layout were the alternative, but the key of a small weight is 0
  when weights span eight orders of magnitude, and sums need saturation.
- **The contraction is unchanged.** A pruned cell is renumbered so that its remaining boundary comes first, and the sweep's local indexes
  are mapped back. No stored format changes.
- The two cells of a cut edge may find different walks, so they exchange their results and remove the union.

## Rounds

Scale 20, 12 or 13 cells. Times are CPU-seconds of the whole index build on a busy host, where `transport` took 7. A round is
the cluster size and the arcs that one search may scan; * marks a round for cut edges only.

| Rounds | `skips`: boundary after each round, % | Build | `express`: boundary, % | Build |
|---|---|---|---|---|
| None | 27.6 | 96 | 12.5 | 34, not used |
| 64:16384, 8:2048, 1:2048* | 5.6, 4.8, 3.6 | 23 | 5.4, 4.5, 3.6 | 22 |
| 64:8192, 8:1024, 1:1024* | 5.7, 5.0, 4.1 | 17 | 5.7, 4.8, 4.1 | 19 |
| 64:16384, 4:1024, 1:8192* | 5.7, 4.7, 3.8 | 23 | 5.7, 4.8, 3.6 | 25 |
| 32:8192, 1:2048* | 9.0, 7.6 | 47 | 5.3, 4.1 | 20 |
| 32:8192, 8:1024*, 1:8192* | 9.0, 8.1, 7.0 | 66 | 5.3, 4.8, 3.6 | 21 |

- Clusters of 32 fail on `skips`: the search does not reach the end of a link of 81 steps. The first round therefore keeps the larger limit.
- The second round hardly changes the boundary, but it removes another 11% of the edges, which shortens the sweeps.
- Halos 8 times larger gain nothing.
- A first guess was to stop after any round that removes less than 10% of the cut edges. The second round is near that, and the third
  gains 30%, so the rule now looks at the total.
- On `terminals-20`, 4 landmarks leave a top graph of 463,000 arcs, 16 leave 439,000, and none 639,000.
- With every hub as a landmark, the first level of `terminals-22` leaves 7.9 instead of 10.9 million arcs. That bound is quadratic in the hubs, so it was not kept.

## Results

Scale 22, 4 workers and 256 sources in one process. Times are thread CPU on a busy host, one run each, and vary by a third.
"After" includes the new [partition](long-arcs.md) and the changes of the contraction at that time.

| Shape | Boundary, % | Arcs of the top graph | Build, s | ns per distance |
|---|---|---|---|---|
| `transport` (not pruned) | 0.76 → 0.77 | 74 → 56 | 41 → 37 | 1.7 → 1.1 |
| `skips` | 95 → 19 | no index → 0 | 72 | about 690 → 2.1 |
| `express` | 9.3 → 8.3 | 25 million, not used → 0 | 79 → 71 | about 600 → 2.2 |
| `flights` | 5.2 → 3.3 | 1.5 → 1.5 million | 56 → 64 | 11 → 7.5 |
| `terminals` | 0.78 → 0.77 | 26 million, not used → 11 million | 84 → 73 | about 350 → 43 |

The times of the plain search are from two sources. `express-24` takes 2.9 ns, and `express-22` with unequal directions and 10% one-way edges
5.0 ns. `terminals-24` keeps 53 million arcs and takes 150 ns: its top graph grows faster than the snapshot.
`flights` pays for a first round that removes 0.3% of its cut edges, about 1.4 µs per vertex.

## More landmarks for the hubs

The edges that pruning leaves on `terminals-23` (2,056 hubs), per vertex, and its CPU time on a busy host. The edges between other vertices are about 3.74.

| Landmarks | 4 | 16 | **128** | 1,024 |
|---|---|---|---|---|
| Edges | 3.873 | 3.847 | 3.826 | 3.812 |
| Seconds | 20 | 21 | 28 | 136 |

The earlier limit on one reduction allowed only 8 landmarks at scale 26. Distances are now reduced in pieces, and a candidate stops at the first
landmark that beats it. Exact distances between all hubs would gain as much again, in quadratic time.

## Little memory

Pruning was skipped if a worker could not hold the edges of all its cells, which silently left `skips` without a useful index. Such a worker now keeps
only a bit per edge and the labels, and reads a cell again for each step. The pruned edges are the same.

## When to build no index

If `skips` and `express` keep only the direction in which each edge is listed, few links have a detour that these searches find: the rounds remove 10% and 37%
of the cut edges, and larger limits 41% of those of `express`. The index then took 138 and 77 s at scale 20, and was not used.
A rule on the pruned boundary cannot tell this from `flights`, whose boundary is also wide. A contracted sample can: the cells keep 110% and
100% of their edges, against 8% for `flights` and 6% for `express` with unequal directions. The build now ends after 23 and 43 s, with one
of three cells per worker as the sample. A sample that contracts is kept, so it costs one barrier.
