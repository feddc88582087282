# Routes: recovering a path from stored distances

A result stores distances, not parents. A route must be the same for every node count, Δ and index, must end on
zero-weight cycles, and may cross a hundred cells.

## The rule

| Option | Outcome |
|---|---|
| Store a parent per vertex and source | Rejected without a trial: it costs more than the distances, which are themselves not stored |
| Lowest edge id among tight edges | Loops on a zero-weight cycle whose edges have the lowest ids |
| Fewest hops from the source, then lowest edge id | Needs hop counts, which is a second search of the whole graph |
| Lowest edge id among edges from a smaller distance; otherwise fewest hops within the region of equal distance | Chosen. It needs only the neighborhood of the route |

Float64 sums absorb small weights, so "equal distance" and not "zero weight" defines the second case. The oracle builds
the whole parent tree forwards and the engine searches backwards; 4,800 routes on 400 random graphs agree.

A large connected region of zero-weight edges is searched breadth-first by one node. That is the cost of this rule, and
the search is refused beyond a memory limit.

## Round trips

One call per edge would be 9,000 calls for the routes below. Passing the walk from node to node would need a second
algorithm for regions of equal distance that span cells. Instead one node runs the only algorithm on a cache of candidate
arcs, and a cell answers a miss with everything that the walk can reach inside it. Prefetching then affects only the time.

The edges into a hub lie in every cell. All cells are asked, but one decodes its distances only if its smallest distance
plus the edge's weight can be tight: a route over a hub of a transport graph with 48 cells decoded 2 of them. The first such route still
decodes every cell's edges, which is the 99th percentile of `path` (0.98 s against a median of 43 ms on `transport-25`).

Unpacking only the hub edges of each cell (c95be56, reverted) made that percentile worse. On `transport-24`, with 8 nodes on an
idle 32-core AMD EPYC, it was 733, 508 and 514 ms, against 403 and 379 ms. The guess was that decoding dominates. But the
slowest of 100 routes is probably the first, and the new loop was not yet compiled, while the load had compiled the full decoder.
In the next 100 routes both versions took 48 to 68 ms. Most cells could be skipped unread by their minimum distance, if an edge between
two hubs were not stored in a cell chosen by its edge id. That needs another snapshot layout and was not tried.

## Decoding cells ahead

Cells were decoded one after another, as the walk reached them. Now, from the third cell on, a chain of calls follows the
neighbor with the smallest minimum distance and starts each cell's decoding. Routes over HTTP on a 6,000 by 2,000 grid
without hubs, 8 nodes on an idle 32-core AMD EPYC, in order after a restart; three alternating runs, in seconds:

| Route | Before (5cb46f4) | With prefetching (9621582) |
|---|---|---|
| First, 8,978 edges; includes JIT compilation | 2.88 to 3.17 | 2.42 to 2.52 |
| Other diagonal, 9,056 edges | 2.01 to 2.09 | 1.20 to 1.41 |
| 8,247 edges, cells partly cached | 0.60 to 0.68 | 0.40 to 0.52 |
| 5,800 edges | 0.37 to 0.42 | 0.25 to 0.27 |
| The first again | 0.15 to 0.24 | 0.15 to 0.20 |

The expected gain was fourfold; it is a third. The guess leaves the true route often: on a similar grid it raised the
decoded cells from 74 to 129. A first comparison on a host at a load average of 150 to 240 showed nothing either way.

## Retained arcs

A cell cannot tell whether an arc from a ghost or a hub is tight, and the first version retained all of those. On a
power-law graph of one million edges, 0.4% of them with zero weight, the zero-weight region joins hundreds of hubs, and 2
of 198 routes exceeded the limit of 235,929 arcs of a 900 MiB node. The tracer now drops an arc once it knows that it is not
tight, and asks for at most 16 hubs at a time, so that the search can end before it has read a whole frontier.

## Large regions of equal distance

On `kronecker-20` with weights from 0 to 254, most routes cross one zero-weight region of thousands of hubs, and took up to
seconds. Two causes: a round trip to all cells per 16 hubs, and every edge between hubs that weighs less than the head's
distance was a candidate. Once a batch of hubs is full, the tracer now reads the smallest distance of any hub and passes it
to the cells. A source is far from its first hub and that hub is near the region, so the bound excludes nearly all of
those edges. Batches double while their candidates take under an eighth of the remaining limit; one that exceeds the limit is
discarded and repeated at half the size.

120 routes on 24 cells, in one JVM without a network, on a shared host. The routes are identical. Median / maximum:

| | Before | After |
|---|---|---|
| Batches of hubs, each two round trips | 100 / 236 | 15 / 22 |
| Calls to cells | 5,583 / 13,385 | 883 / 1,329 |
| Candidate arcs | 186,979 / 1,284,814 | 14,247 / 50,068 |
| CPU, ms | 274 / 1,927 | 123 / 858 |

The bound accounts for the arcs and the doubling for the batches; their times were not measured apart. A bound per cell, from
the stored minima, needs no extra read of distances, but every holder would read the minima of all cells.

Later, cells were [no longer decoded whole](point-reads.md), which replaced the decoding ahead and the limit on retained arcs.
