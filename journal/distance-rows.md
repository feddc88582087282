# Passing distances between the levels of the index

## Problem

A group's sweep gave one array per source. Each was gathered per member, bit-packed, sent, unpacked and transposed into lanes again:
27 ns per distance, against 1 ns for computing it. On 64 machines (`transport-28`) the four levels above the cells took 1.7 of 4.9 s.

## Options

The first level's superstep on those machines, as the mean worker's busy time. The first row ran on other machines of the same kind.

| Layout and encoding | ms | GB sent per job |
|---|---|---|
| Columns, bit-packed (6e87abf) | 409, 362 | 2.71 |
| Rows, differences to the row before, bit-packed without a branch (c110919) | 287, 284 | 2.80 |
| **Rows, differences in whole bytes** (056930f) | 273, 272 | 2.86 |

The expectation was 6 ns per distance, and it was wrong. In the profile, the second row had the same share as the first, relative to the
relaxation. The branch-free packer gained nothing and was removed. What rows do give is the layout that [wide sweeps](wide-rows.md) need,
and a quarter of that superstep.

A microbenchmark of the last row took 2.8 ns to encode a distance from cached rows, and 11 ns from the 11 MB of a whole group; 2.1 ns to
decode it, and 1.7 ns to find the sources' ranges. Encoding in the sweep's order, with an index per row, moved the cache misses to
the decoder: 8.8% of a profile for both instead of 9.7%, and 0.8% fewer bytes. It was not kept.

## What remains

The upper levels are bound by the network: 8, 32 and 128 workers send 127, 307 and 880 MB, in 0.15, 0.35 and 0.4 s. Each level ends with a barrier.
Passing one block of sources down while the next is swept would overlap them. A group that is swept on the worker of its cells would
need no encoding on the first level at all.
