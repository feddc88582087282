# Pruning small-world graphs

A Kronecker graph has no locality, so each of its 537 M arcs at scale 26 is a cache miss, and many are messages. The
target of 0.4 s per source on 32 cores leaves 24 ns per arc; the kernel took 55 to 75 ns at scale 22. Times are thread CPU
time on a heavily shared host, with workers in one JVM ([search-kernel.md](search-kernel.md)).

Most of those arcs are useless for every source. Nearly all vertices are close to the largest hub, while weights reach
255. An edge longer than the detour over the hub is on no shortest path, and one search from the hub finds all such edges.

| Graph | Arcs scanned per source | Sent per source | ns per vertex and source |
|---|---|---|---|
| `kronecker-22`, 4 workers, 16 sources, not pruned | 33.6 M | 3.8 MB | 1,391 to 1,550 |
| The same, pruned and cached (also with the hub table) | 4.7 M | 0.8 MB | 655 to 708 |
| The same with larger buckets, 1 worker, 8 sources | 4.7 M | | 343 to 352 |
| `kronecker-26`, 32 workers, 16 sources, pruned and cached | 62.4 M | 40 MB | 596 |
| `kronecker-26`, 32 workers, 64 sources, with the pruning and a cold JIT | 70.7 M | 46 MB | 684 |

The last row is 14.9 core-seconds per source, or 0.46 s on 32 cores, at a host load of 65. That misses the target; it
was not timed on an idle host. The profile is cache misses on distances: relaxing 19%, finding the bucket's vertices
11%, receiving 10%, sending 8%.

Pull steps were not built: they avoid the same heavy arcs once per source, where pruning does it once per snapshot and
node. Lanes share the remaining misses ([source-lanes.md](source-lanes.md)), and the pruned graph now serves only them.
Directed graphs need a second, backward search, which came later; float64 sums cannot be regrouped.

## Filtering before the search

Once lanes made a wave cheap, the first job spent 70% of its time building and searching the full graph for the
landmark. Any upper bound on its distances prunes validly, and a good one needs no adjacency lists: five Bellman-Ford
rounds on the lightest sixteenth of the edges between hubs, then one pass over the packed edges (`DetourFilter`).

| First wave of 64 on `kronecker-26` | Core-seconds | Of which the wave itself |
|---|---|---|
| Search the full graph (commit 911b075; 32 workers) | 346 | 102 |
| Filter first (16 workers) | 122 | 61 |

The two rows ran at different host loads, as the wave's own time shows; relative to it, the preparation fell from 2.4
waves to 1.0. The full adjacency lists (4.3 GB) are never allocated. The exact pruning then keeps 60.3 M of 537 M arcs.
