# Oracles at scale 26

`bin/benchmark --jobs reads,tables,export` did not finish in 8 minutes on `transport-26`. The sources already ran in
parallel. The causes were found by reading, and the first four changes were not timed one by one.

| Cause | Change |
|---|---|
| 530 million binary searches over all ids | Distinct sorted ids bound the range; with dense ids it is one element |
| One thread scattered all arcs | Each thread scans the edges and takes its own range of tails |
| An object per entry in a binary heap, with millions of entries after a hub | A radix heap of primitives, and huge pages |
| Three strings and a `BigDecimal` per exported row | Integer sums, files in parallel, and strings only for the targets |
| Four dependent cache misses per vertex | All vertices of one distance pass through each loop together |

After the first four, `transport-24` took 1.0 s to generate, 4.4 s for the adjacency arrays and 16 to 17 s for Dijkstra, on an idle
32-core AMD EPYC. The last change halves that search: 1.43 and 1.49 s of thread CPU time on `transport-22`, against 3.15 and
2.81 s, on a shared host. It gains nothing where distances rarely tie. Renumbering the vertices for locality was not tried: hubs
defeat a breadth-first order, and the product's own order would make the oracle depend on it.
