# The tree of a graph without locality

## The problem
`random-25` took 17 to 20 s, or 4 core-µs per edge. Three quarters of its edges are cut, so the cells decide almost nothing.
Borůvka's rounds divide the components by four, but a random graph's edges stay between different components until the last
rounds. About 20 edge-rounds per vertex therefore passed through hash tables, at about 1 µs each.

## Options
The costs in this table are estimates per vertex; only the last option was built.

| Option | Estimate |
|---|---|
| Today's passes, growing geometrically, with the giant component in the role of hub 0 | 4.5 µs: it leaves about 2 edge-rounds per vertex, but each still pays the cut-edge join and three hash tables |
| Each vertex keeps a cursor into its sorted edges | Needs adjacency lists, and a cell stores its edges by weight |
| Growing passes over one distributed array, with batched queries | 0.75 µs: 4 edges at two queries of 35 ns, 2 edge-rounds at 200 ns, and pointer jumping |

The first pass takes 0.625 edges per vertex. A random graph then has a giant component of 37% and almost no cycles. One
edge per vertex would leave 0.16 edges per vertex on cycles, which survive about eight rounds.

A table of all labels would combine candidates and queries perfectly, at a cache miss each. A direct-mapped cache of 4,096 labels
repeats the giant's label once per 4,096 other labels, which adds a quarter to one owner's mean load at 1,000 workers.

## Measured
`random-23`, 4 nodes of 2 workers, on a host with a load average of 25 to 35: 12.4 to 13.2 s of CPU for a warm job, or 1.5 µs per
vertex, twice the estimate. It sends 12 bytes per edge in 528 supersteps, with a receive imbalance of 1.01. PBBS filter-Kruskal took
1.8 to 2.2 s on four threads of the same host, on another seed with shuffled ids.

The profile is flat: sending candidates 11%, deduplicating queries 9%, ghost addresses 8%, decoding candidates 8%, answering 6%.
Branch-free forms of the ghost lookup and of the cache moved the first from 12% to 9% and left the total within the noise.

Not built: a replicated bitmap of the giant component would spare the queries of the last three passes, an estimated sixth of
the time, but takes 256 MB per worker at full size.

## Using that a cell has all edges of its vertices

Both cells store a cut edge, but the filter read only the primary copy, and asked for the roots of both ends. Candidates were 38% of the profile's tree, and queries 37%.

| Change | Effect on `random`, per vertex |
|---|---|
| Each cell links its vertices along their lightest edges, without a candidate | Edge-rounds fall from about 2 to 0.64 |
| A cell drops a cut edge whose own end is in the giant, and the giant proposes nothing. The other cell keeps its copy if it needs it | No query or ghost lookup for most edges |
| A selected secondary copy is sent to its source's cell at the end | Costs a fifth of the new time |
| Passes grow by 0.5 instead of 0.75 | 0.51 edge-rounds, for 12% more supersteps. A growth of 0.3 gives 0.42, for 39% more |
| Graphs with many hubs take the filter too; a cell asks for its mirrors' roots once per pass | `attachment` leaves the hash tables |

Scale 22, seed 5, two nodes of four workers on a busy 2.8 GHz Xeon. CPU seconds of the nodes for the fifth tree, in two alternating clusters each; all total weights are equal.
PBBS filter-Kruskal ran on the same eight cores and graph; its figure is the difference between 11 rounds and 1, per round.

| | Before | After | PBBS | Sent, MB |
|---|---|---|---|---|
| `random` | 8.0, 9.2 | 5.8, 5.6 | 5.1 | 190 to 119 |
| `attachment` | 11.5, 13.6 | 4.6, 5.3 | 5.5 | 300 to 82 |

That is level with PBBS, so **the target of twice its speed is missed**. The profile is flat again: first links 16%, secondary copies 16%, rounds 14%, collecting 14%,
compressing paths 8%, and 28% outside the tree's code. The first tree of new JVMs takes 4 to 7 times as long, since the filter has no warm-up and must sort the cells.
