# Restricting a power-law graph to a batch

## Problem

`kronecker` and `attachment` took 12 to 16 ns per distance on four workers, and `kronecker` 35 on 32, against a target of 12. It sent seven times the bytes of 13cda3d7.
In a profile the search was 50%, filling and allocating rows 14%, and transposing and encoding 19%. A scan cost 130 to 250 ns, spread evenly over
the queue, the cache misses and the messages. No kernel dominated, so the remedy had to be fewer rows and fewer scans.

## Counts

Let M(v) be the largest saving of any source of the batch at v. One scalar search from all sources at once yields it. An arc whose reduced weight
is at least M of its tail is useless. A separate program counted, for 500 sources and per vertex:

| | Kept arcs | Useful arcs | One useful incoming arc | Reach a cycle; their arcs | Never on a path between others |
|---|---|---|---|---|---|
| `kronecker-22` | 2.79 | 1.26 | 0.87 | 0.08; 0.26 | 0.79 |
| `kronecker-24` | 2.77 | 1.24 | 0.89 | 0.07; 0.22 | 0.80 |
| `attachment-22` | 5.25 | 1.59 | 0.60 | 0.33; 0.70 | 0.30 |
| `kronecker-21`, all weights 1 | 19.6 | 13.5 | 0.33 | 0.57; 12.8 | 0.38 |

The last column needs no search per batch, but leaves `attachment` 3.5 arcs per vertex. Hence a restriction per batch.

## Steps

Process CPU time in ns per distance, 500 sources, seed 5, two nodes of two workers on four cores of a Xeon whose load ranged from 15 to 70. These are single
warm runs, and equal runs differed by up to a third. All summaries were equal.

| Step | `kronecker-22` | `attachment-22` | Sent, B | Stored, B |
|---|---|---|---|---|
| bd02dd2b | 13.7 to 16.7 | 12.1 to 15.4 | 0.51, 0.33 | 0.26, 0.55 |
| Rows with one useful arc merge. A cell stores its distinct rows, and only their positive savings. Frames pack savings to their width | 10.1 to 12.0 | 12.5 to 14.6 | 0.23, 0.28 | 0.17, 0.37 |
| Rows that reach no cycle are swept once; a vector encoder; no virtual call per prefetched row | 7.5 to 11.0 | 12.0 to 14.1 | 0.17, 0.27 | 0.16, 0.36 |
| The transposition keeps its tiles and stores vectors; savings up to 3 in unary | 5.5 | 7.5 to 8.4 | 0.17, 0.27 | 0.14, 0.36 |

The preparation after a load now searches 65 sources instead of 16, so that it compiles the 16-bit lanes and the restriction.

## At scale 26

Eight nodes of four workers and 11 GB on 32 cores, one copy, seed 31, one cluster per commit. All summaries were equal, and one source passed its certificate.

| `kronecker-26` | Seconds | CPU ns | Batches | Sent, B | Stored, B |
|---|---|---|---|---|---|
| bd02dd2b | 28.9, 23.5 | 53, 49 | 6 | 1.37 | 0.23 |
| f04b9180 | 11.8, 9.1, 9.1 | 24, 19, 20 | 2 | 0.39 | 0.20 |

**The target of 12 is missed there.** With three copies, a commit before the unary codes took 17.2 and 13.6 s. `attachment-26` did not finish within a timeout of 50 s, which is 48 core-ns per distance, and with three copies
it did not fit the disk. It has no profile at that size. With the same memory per vertex and 32 workers, `attachment-22` takes 21 ns in seven batches, and sends 0.79 B. The batches are the first thing to remove.

## What failed

- **A scalar encoder of only the positive savings** needed no transposition, but took 8 to 13 ns per saving, as much in all as the dense vector encoder before it.
- **Taking all due rows of a tile at once**, one pass per visit, no lookahead, and windows of one or two blocks changed the time by less than the noise. Four times larger buckets took a fifth more scans.
- **Four unary levels** stored 1% more than three.
- **The first estimate of a scan, 60 ns, was wrong.** A thread of this host retires about 8 instructions per ns, and even a scalar scan took 130 to 200 ns with its queue and message.

## What stands in the way

- **Hub mirrors.** With 32 workers, `kronecker-24` keeps 57% of its rows instead of 33%, and two thirds of the useful arcs are cut, most from a hub to its mirrors.
  Each cell stores the mirrors that it uses. A part for the hubs would halve the result, by estimate, at a second column in every read. Cells from the landmark's tree would
  remove most mirrors, but change the load. Neither is built.
- **Bytes sent** are a third of bd02dd2b's, and still 2.5 times those of 13cda3d7. A record has 17 bytes of mask, target and weight, and the core's rows are sent 2.5 times.
- **Memory is planned for incompressible columns**, which are four times the real ones. Small workers therefore run two to seven batches, and each repeats the restriction, at about 0.8 ns per distance of 500 sources. [A later change](lane-supersteps.md#the-end-of-a-batch) measures them.
- **The disk.** At scale 26, one copy is 2.2 GB for `kronecker` and over 12 GB for `attachment`. Differences from the parent in the landmark's tree would be sparse, but
  most parents are in other cells, so a read would need the whole column.

Grouping sources by their hubs was not tried: the restriction already removes the rows that they would share.
