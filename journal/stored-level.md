# The stored level, and the table of a run

**Problem.** A result stored the distances that the first level leaves: 5.6 GB per copy at full size, also for a what-if that changes 9 MB. Its table then swept groups and cells again, which took as long as the run.

## Options

| Option | Outcome |
|---|---|
| Differences from a base's result | Not built. It needs references between results, and gains nothing for a refresh or a scattered change |
| **A higher level** | Chosen. Each level halves the vertices, and adds one group's sweep to a read |
| Lazy evaluation of the groups, as for cells | Removed. A cell needs most of its core, so a lazy group was expected to visit most of its dense top; a whole sweep also verifies a checksum |
| Single sources through the sweeps' row buffers | Built in d09c323f, replaced in 7fdacb2d: two thirds of a group's time went into storing and encoding rows of one lane |
| The level in the job's detail, and a second version of the part | Not needed. Indexed parts never used the position of the reference column, so each cell's part names the level there |

The stored level has a part per 64 sources, because one group of it would take 75 MB at full size and limit the batch to 256 sources. Groups store only the seeds that their sweep did not improve.

At full size, the limit of 12 million arcs per read should select the fourth level. With 131,000 ports that no level removes, it keeps an estimated seventh of the bytes, not a tenth.

## The table

A cell's sweep has all distances in its rows, so the table costs one scan for the targets' positions. It is stored in the cell's part, as differences between consecutive targets: 1.4 to 1.7 bytes per distance.
A first version took the positions from the whole program, although an entry program has an order of its own; the comparison with Dijkstra caught that.

A table that is asked for later must now sweep the upper levels too. A node caches each group's rows per block of sources, and concurrent tasks start with different blocks, so each group is swept once per node.
Restricting the groups' sweeps to the targets was not built: 10,000 targets are in nearly all cells.

## Measurements

`transport-24`, seed 91; 500 sources and 10,000 targets; five nodes of two threads on eight cores of a Xeon with a load average of 55 to 130. Two series of each commit ran alternately, and
equal runs differ by up to a half. The commits also differ in the load and in the compiler's options. All summaries agreed. The first series of 5d348c8c ran beside the planning of its index, and is omitted where that mattered.

| | 13cda3d7 | 5d348c8c |
|---|---|---|
| Stored KiB; with the table | 43,414 | 3,110; 11,404 |
| A what-if's KiB with the table | 43,414 | 13,200; its updated index appears to leave a larger top graph |
| Warm run, CPU seconds | 20.4, 20.4; 21.3, 19.3 | 11.6, 10.7 |
| Later table, CPU seconds: the first; the second | 32.9, 31.1; 19.1, 15.3 | 18.9; 18.6 |
| Stored table, CPU seconds | | 2.7 to 4.4 |
| `distance`, first 600: p50 and p99, ms | 10, 65; 9, 61 | 11, 56 |
| The next 600 | 5, 15; 7, 23 | 10, 21 |
| `path`, first 150 | 51, 532; 44, 152 | 51, 650 |
| The next 150 | 35, 109; 38, 142 | 49, 101 |

The tables' times include compilation. In a node that had exported several, the tasks took 0.9 s for a stored table and 5.6 s for a later one, against 9 s for the run.
A stored table's remaining cost is the encoding of its 5 million rows.

The warm run takes 1.3 core-ns per distance on this processor, against 2.4; the target is 0.7. The cells' kernel alone takes 0.7 here, three quarters of it in the relaxation, whose 3.5 MB of rows exceed the second-level cache.
