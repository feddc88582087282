# Partitioning graphs with many long edges

## Problem

`skips` had 95% of its vertices on a boundary at scale 22, and `flights` 19% at scale 24, against 0.8% for `transport`.
`LongArcs` marked at most 5% of the arcs, by their margin over the median of a vertex. In `skips` a third of the arcs are
long, so clusters grew over them, the first contraction kept most arcs, and the partitioner packed the clusters as if the
graph had no locality. In a graph of clusters of `flights`, more than a quarter of the arcs are flights, so none was marked.

## Options

Boundary vertices, with 4 workers. The host was busy, so only the counters are reliable.

| Variant | `skips-22` | `express-22` | `flights-22` | `flights-24` | `transport-22` |
|---|---|---|---|---|---|
| Before | 95.1% | 9.3% | 5.2% | 18.9% | 0.76% |
| Reference at most the fourth shortest arc, long share up to a short degree of 4.5, margin 3 | 19.4% | 8.5% | 5.1% | | 0.76% |
| **The same with margin 2** | 18.9% | 8.3% | 3.25% | 3.42% | 0.76% |
| The same with margin 1 | 19.0% | 8.4% | 2.7% | 2.85% | 0.77% |
| Margin 2, single long arcs deleted only if they are the majority | 18.9% | 8.3% | 3.25% | 5.7% | 0.76% |

The ends of the flights are 2% of the vertices, so 2.8% is the best possible for `flights`.

- The prototype grows Voronoi regions by weight. That needs repeated messages per arc, and the weights in the arcs, which
  have only a length class. Not growing over the long arcs reaches the prototype's boundaries with one message per arc.
- **Margin 1 was rejected.** It marks half of the arcs of `random`, and costs `raster` a second level of contraction
  with no smaller boundary.
- **Judging locality by the arcs that are not long in the coarse graph failed.** The strongest contacts of any cluster make the others
  long, so `random` and `kronecker` seemed local and took further levels (`random-22`: 58 instead of 40 CPU-seconds).
  The test now counts the contacts that stand for at least one short arc of the finer graph.
- **Single long arcs** between clusters never merge, so from scale 26 the flights alone would exceed what one worker gathers.
  They also put most clusters on a border, which turns the coarse refinement off. They are deleted if they are long at both ends,
  so that no cluster loses all its arcs, and only in a graph that is too large to gather, since in a road network they are real roads.
- Deleting long arcs from the input graph would be simpler, but would scatter the vertices that only such arcs reach. It was not tried.

The other shapes keep their cells (before and after, scale 22): `layers` 1.51 and 1.57%, `raster` 0.79 and 0.83%, `terminals` 0.78 and
0.76%, `kronecker` 30.9 and 30.7%, `random` 97.9 and 98.6% with the same cut, and `transport` with weights drawn at random from six orders of
magnitude 0.86 and 0.83%. Directed `skips` falls from 96 to 29%, in 36 cells instead of 20.
