# 16-bit lanes, and wide rows everywhere

## Problem

The depot run took 1.17 ns of CPU time per distance: 0.56 in the cells' relaxation, 0.25 in their summaries, 0.20 in passing
distances between levels, and 0.15 elsewhere. The goal was half of that, and a factor of 1.4 with all weights times 1,000.

One core needs 0.18 ns per 512-bit operation, and 0.37, 0.67 and 0.84 ns per line from L1, L2 and L3. At 7.4 arcs per vertex, the limit of
relaxation and summary is 0.34 ns per distance in 32-bit lanes, and 0.13 ns in 16-bit lanes.

## Method

All numbers are from a shared 32-core AMD EPYC at a load of 20 to 45, with the variants in turn. Equal runs differ by 10 to 25%, so a
ratio below 1.1 proves little. AVX2 is the same processor with `-XX:UseAVX=2`. The graphs are `transport-22` (seed 31) and the 2.6 million arcs of
France in vlarmet/cppRouting, with 500 sources each. "Kernel" is thread CPU time for four to six real cells with their real inputs and seeds, as the median of
7 to 15 ratios. "Job" is the CPU time of a whole node of four workers, as the ratio of medians of 5 to 7 warm runs. Every job gave the same totals as the baseline, 0072a68.

## Gains

| AVX-512; AVX2 | `transport` | Weights times 1,000 | France, 0.01 minutes | France, milliseconds |
|---|---|---|---|---|
| Kernel before, ns per distance | 0.63; 1.81 | 0.78; 2.25 | 0.50; 0.78 | 0.61; 1.37 |
| Kernel: cheaper summary, wide rows on AVX2 | 1.04; 1.60 | 1.09; 1.58 | 1.29; 1.49 | 1.26; 1.66 |
| Kernel: and 16-bit lanes (668584f) | 1.47; 2.42 | 1.02; 1.55 | 1.51; 2.71 | 1.06; 1.66 |
| Kernel: and the four changes below (5ce2705) | **1.70; 2.63** | **1.05; 1.57** | **2.39; 3.43** | **1.25; 1.74** |
| Job before, seconds | 2.59; 4.99 | 2.60; 4.87 | 0.51; 0.83 | 0.61; 0.83 |
| Job: cheaper summary, wide rows on AVX2, one wave | 1.00; 1.39 | 1.10; 1.31 | 0.94; 1.34 | 1.09; 1.22 |
| Job: everything | **1.28; 2.00** | **1.09; 1.34** | **1.19; 1.63** | **1.22; 1.28** |

The 64-bit kernel, on `transport` with weights times 10^6, gains 1.72 and 1.55. It has wide rows, and multiplies 32-bit halves for the checksum.

Against the release (68553c8), on `transport-24` (seed 77) with AVX-512, a warm job took 5.97 s of CPU time (5.75 to 6.71) instead of 9.05 s (8.27 to 9.44): a factor of 1.52.
The first job after the index took 13.2 instead of 14.2 s. On `transport-21`, the first job's workers took 1.4 instead of 1.8 s, and the other threads,
which include the JIT compiler, 3 s in both versions.

| Later change, by itself | Kernel on AVX-512: `transport`; France |
|---|---|
| One cache line of padding per wide row, and row indexes computed once per block | 1.09; 1.01 to 1.22 |
| Seeds in linked lists by position, instead of sorted | 1.04; 1.08 |
| No helper method and no special first arc in the 16-bit loop | 1.12; 1.04 (AVX2: 1.16; 1.18) |
| Small cells' rows in an array large enough to start a G1 region | not measured; 1.16 |
| Rows gathered 16 at a time before encoding | The encoder's share of a job's samples fell from 8.7% to about 6% |

The helper method, which shifted a weight, was not inlined on a node: `perf` listed it as a symbol of its own, while the flight recorder's
stacks look the same either way. A call in that loop spills all 16 minima.

## Unreachable vertices and exactness

The prototype accepted a 16-bit lane only if its maximum was below 65,535. In France, 1% of the sources reach no input of a cell, and a third
of the cells have vertices that nothing reaches, so those would always have fallen back.

- A source without a finite input or seed is answered without a lane.
- The cheap summary ignores infinity. Only if a vector's maximum over a block of 64 positions is infinite does a second loop visit that vector.
- The 32-bit proof, that the largest offset plus the largest weight is below infinity, is useless in 16 bits, where one shortcut may span the range.
  The second loop instead checks each infinite position: it is unreachable only if the tails of all its arcs are infinite too.
- Finite mirrors and seeds are clamped to 65,534, so that they cannot pass for unreachable, and a lane that has this offset is rejected.

No pass is spent on a unit that cannot fit: the ranges are checked after every 64 boundary vertices. A cell whose boundary fits
but whose interior does not abandons its pass when half of the lanes are inexact.

## What failed

| Attempt | Result |
|---|---|
| Early loads of the rows that the next block will miss, found from each slot's last use | 0.83 to 0.93 of the speed without them |
| Summaries after every 16 positions, to stay in L1 | 0.83 to 0.85 in 32 bits; 0.83 to 1.08 in 16 bits |
| Two vectors per iteration of the summary | 0.99 to 1.11, for twice the code; not kept |
| The first arc instead of the row of infinities | 0.81 to 0.96 |

The prototype also tried these, with no gain: other vertex orders, vertices grouped by degree, no bounds checks, and a summary fused into the relaxation (a loss).
Selecting the arcs that paths from the boundary use gave it 1.6 more in the kernel, but cost a third of the index build.

## What remains

On AVX-512, these measurements miss both goals. A warm job on `transport-24` has 44% of its samples in the relaxation, 11% in the summaries,
12% in the codec and 7% in upward searches. The prototype's 1.21 for the cheaper summary did not appear here: the summary
fell from 0.43 to 0.33 of the relaxation's time, and the relaxation is unchanged. It waits for rows that miss L2, so fewer arcs or an order with fewer
live rows are the next steps. On small graphs the upward searches, which do not grow with the graph, take a sixth of the workers' time. Rows from a group to
a cell on the same worker still pass through the codec.

## The first job

The CPU time of one node hid a regression in wall time. On eight nodes and `transport-25`, the first job after the index took 4.41, 3.87 and 4.26 s, against the
release's 2.69, 2.43 and 2.48 s. The warm-up swept inputs of 0, which now reach only the wide 16-bit kernel. In a compilation log, seven nodes were quiet for 3 s while one
still compiled and deoptimized the code for narrow rows and infinite offsets.

Warming up the wide 32-bit kernel alone was the first guess, and showed no gain (3.6 and 5.3 s, the second with the log). The warm-up now also sweeps unreachable inputs and narrow rows. Alternating on an idle machine:

| | Index, s | First job, s |
|---|---|---|
| Before | 20.7, 18.9, 17.8 | 3.65, 3.58, 2.96 |
| After | 22.1, 21.1, 19.2 | 2.86, 2.68, 2.49 |

So the job gains 0.8 s, and the index step pays 1.4 to 2.2 s. It is kept because the job's time is the number that analysts wait for, but the first night as a whole is about 1 s longer.
Sweeping only the first blocks of one cell should cut that cost, and was not tried.
