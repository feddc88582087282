# Reusing a base's sweeps

**Problem.** A what-if changes a few cells, but its depot run swept all of them. A prototype found equal inputs for 90 to 99% of the pairs of source and cell, but advised against reuse,
because the cells were 38% of a run. On a Xeon, and with less to store, they were 69% of the samples.

## Options

| Option | Outcome |
|---|---|
| Digests of each source's inputs in the base's result | Not built. It stores 8 to 16 bytes per source and cell, must find a base job with the same sources, and trusts a hash |
| Whole cells or blocks whose inputs are equal | Not built. One changed source of 64 would repeat its block |
| **The last inputs and results in the node's cache, compared per source** | Chosen. No format, catalog entry or lifetime changes, and a lost entry costs only time |
| The same for groups | Not built. Their cost is in decoding and encoding rows, which reuse would still need |

The entry has the key of the cell's program blob, so every index that shares the program finds it. It holds the encoded rows that the run had anyway: 2.5 MB beside a program of 19 MB.
Rows are differences, so two encodings are compared by XOR without decoding, in one pass. A cell without a changed source does not even load its program.

An entry is replaced by other sources or targets, or after three runs in a row that changed most sources. A scattered what-if therefore does not displace the base's.

**A second run on the same index reuses nothing.** It could reuse everything, but such a run is a check or a benchmark, and the warm run's figures would then measure a cache.
A repeated run on a *derived* snapshot does reuse its base's sweeps again.

## Gain

[The series of the stored level](stored-level.md#measurements) has four what-ifs that each close three edges of a route.

| CPU seconds of the nodes | 13cda3d7 | 5d348c8c |
|---|---|---|
| First series | 15.0, 13.8, 16.1, 14.4 | 10.7, 8.2, 8.4, 8.9 |
| Second series | 19.0, 17.5, 16.4, 17.1 | 13.0, 6.6, 7.1, 9.2 |
| The base's warm run, second series | 18 to 21 | 11 to 12 |

Reuse by itself is the step from the last row to the one above, about a third once its code is compiled; the newer runs also store a table. Of the 80 cells of the first series' last run, 67 were partly reused, in 38 ms each, and 13 were swept, in 132 ms. Most of those were stolen by a node without an entry.
A thief keeps its entry and mostly steals the same cells, so in an earlier series the count fell from 26 to 9 and 5. The groups and the upward searches are now about half of such a run.

Exact sums are compared word by word. A refresh shares no program and gains nothing; it pays for the entries' memory.
