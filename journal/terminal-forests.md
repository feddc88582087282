# A forest over terminals

**Problem.** A backbone connects the depots, not every junction. On France the spanning tree, pruned to 399 depots, has 25,276 km; Mehlhorn's method gives 11,971 km.

| Step | Option | Consequence |
|---|---|---|
| Regions | The nearest-source sweep of a depot run | Needs an index and a stored run, follows directions, and yields no parents |
| | **One Δ-stepping search from all terminals** | Any graph; 1.00 relaxations per arc on five shapes |
| Ties, zero weights | Labels and parents from the distances afterwards | A further distributed search in each region of zero weights |
| | **A last word of each distance with the edge count and the terminal** | No change to the search, whose exact sums have several words anyway. Integers lose the packed arcs |
| Terminals' tree | Distributed Borůvka on the links | Would need the links as a stored snapshot |
| | **Each worker keeps the forest of its links; one all-reduce merges them** | Bounded by the terminals, at most 100,000. Shares Borůvka's union-find, marks and stored format |

Only the chosen options were built.

Seconds of the second job of each kind, with 500 terminals or depots, on three shared cores of a very busy host; seed 77.

| Graph | Depot run | Tree | Terminals |
|---|---|---|---|
| `transport-22` | 1.5 | 0.3 | 2.2; later runs 1.5 to 1.6 |
| `free_zones-21` | 0.9 | 0.5 | 2.5 |
| `kronecker-20` | 1.2 | 0.2 | 1.0 |
| `random-20` | 17.4 | 0.7 | 2.2 |
| `raster-21` | 3.6 | 0.1 | 1.1 |

The target, a depot run and a tree together, is missed on `free_zones`. On `transport`, building the search graph takes a third of the samples and the scan for
parents and links another third. Both visit the rows by weight, and so miss the cache; the order by id was [tried next](unsorted-forest.md), and gained only in the first run.
