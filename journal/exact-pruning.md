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
