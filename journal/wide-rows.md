# Rows of 256 sources

## Problem

A profile of warm depot runs (`transport-26`, 8 nodes of 4 workers, 79 core-s per run) had 50% in the sweep's relaxation, 11%
in its summaries, 17% in [passing distances between levels](distance-rows.md) and 7% in the JIT compiler. The relaxation
took 76 ns per vertex and 64 sources, where its 29 loads and 58 vector operations need about 6.

## Where the time goes

The kernel was rewritten in C with intrinsics, and run on four real cells (235,000 vertices, 7.3 arcs each, 15,000 slots).
Medians in ns per vertex and 64 sources, on one core of a shared 2.7 GHz AMD EPYC; equal runs differ by a quarter.

| Variant in C | Real slots | Slots folded into 3,000, which fit L2 |
|---|---|---|
| 64 lanes, unaligned, as in Java | 55 | 29 |
| 64 lanes, aligned | 47 | 27 |
| 128 lanes, aligned | 46 | 25 |
| 64 lanes without branches: four arcs per instruction, padded | 58 | 37 |

Two guesses were wrong. Java is not the cause, as C is no faster, and mispredicted loop exits are not either. Half of the time
is the 0.26 rows per vertex that miss the L2 cache, one after another.

## Options

In Java, on eight threads that took the variants in turn, so each column compares within itself. Medians of 96 sweeps.

| Variant | Four JVMs, in order of time |
|---|---|
| 64 lanes, unaligned (before) | 59, 57, 46, 51 |
| 64 lanes, aligned | 61, 60 |
| The same, with early loads of the rows that the next 256 positions will miss | 53, 51 |
| 128 lanes, unaligned | 57, 56 |
| 128 lanes, aligned | 48, 47, 40, 41 |
| The same, with early loads | 46, 44 |
| **256 lanes, aligned, in 16 registers** | –, 37, 31, 34 |
| 256 lanes, unaligned, with a variable row length | –, –, 46, 50 |
| 256 lanes, aligned, in a loop over parts of 64 lanes | –, –, 56, 58 |
| The same, in parts of 128 lanes | –, –, 43, 45 |
| 512 lanes, aligned, in parts of 256 | –, –, 38, 42 |

A longer row has the same number of misses for four times the sources, and the processor fetches its 16 lines together. The gain needs
both alignment and one loop; earlier trials of either alone had shown nothing ([index-levels.md](index-levels.md)). A loop over
parts would have served every width with one kernel, but loses the gain, so `WideIntLaneSweep` repeats the loop of `IntLaneSweep`.
AVX2 has 16 registers and kept the narrow rows, which was [a wrong guess](short-lanes.md).

A Java array cannot be aligned on request. An array of 15 MB starts a G1 region, so its element 13 starts a cache line.

[16-bit lanes](short-lanes.md) came later. They fit only cells that span fewer than 65,536 weight units.

## Gain by itself

64 separate machines of 2 cores, `transport-28`, the same processes with the wide rows switched on and off in turn. Seconds:

| | Narrow | Wide |
|---|---|---|
| Cells, mean worker | 1.25, 1.23 | 1.16, 0.95, 0.98 |
| Cells, slowest worker | 2.00, 2.15 | 2.05, 1.60, 1.76 |
| Job | 4.39, 4.01 | 4.46, 4.13, 3.89 |

The job's gain is within the noise there, since the levels above the cells take as long as the cells.

## Gain on one host, together with the rows

`bin/benchmark --scale 26 --seed 412 --nodes 8 --jobs depots --repeats 4` on an idle 32-core host, alternately, in seconds. The commits differ in
other modules too.

| | 6e87abf | 71d16d8 |
|---|---|---|
| First run | 4.85, 4.14, 4.08 | 4.12, 3.93, 3.91 |
| Fourth run | 3.22, 2.89, 2.80 | 3.07, 2.87, 2.66 |
| Load | 51.6, 28.1, 27.3 | 31.4, 29.9, 29.4 |
| Index | 29.0, 24.3, 24.5 | 26.4, 25.2, 25.8 |

That is about 4%, where the kernel alone promised 17%. The guess, not tested, is memory bandwidth: the microbenchmark ran 8 threads, and 32 threads
with 15 MB of rows each miss the L2 cache for about 100 GB per run. An order of vertices with fewer live rows would then be the next step.

## What remains

`transport-24` on 8 cores: relaxation 41%, summaries 14%, passing distances 15%, the JIT compiler 12%, upward searches 5%. The
relaxation takes 28 ns per vertex and 64 sources. The compiler still works in the sixth run, on many small methods.
A summary loop for blocks in which every vertex is reached would need 7 instead of 13 operations per vector.
