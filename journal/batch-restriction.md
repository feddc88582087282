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
