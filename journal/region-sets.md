# Contracting a region as sets of bits

**Problem.** The cells are nine tenths of a refresh's index. [The last round](index-contraction.md#a-second-round) on the contraction had gained 1.3 to 1.4 times, and [plans](customization.md) help neither
a first load, a what-if, groups nor `float`. At full size the plans cost 43,460 core-seconds, to save 4,160 a night.

**Method.** Cells and groups of real builds after one night (seed 9041; `transport-22`, the other shapes at scale 20, and France). Thread CPU from the graph to the encoded sweep, as the median
ratio to bd02dd2b, alternating in one JVM on a busy 2.8 GHz Xeon. Equal code differs by 0.08.

## The night before, in core-ns per vertex

One warm node of four workers on that Xeon.

| | Upload | Derivation | Index | First depot run | Sum |
|---|---|---|---|---|---|
| `transport-22`, with plans | 60 | 850 | 2,370 | 550 | 3,830 |
| `float-21` | 180 | 1,700 | 4,900 | 2,250 | 9,030 |
| Limit on `transport`, counted | 20 | 150 | 350 | 150 | 670 |

The index's limit counts 300 vector additions and minima for the bounds and 70 comparisons of rows, at one per cycle; 30 arcs moved at five cycles each; and 700 bytes of memory traffic at 5 GB/s.
The others are estimates from their bytes and the sweep's arcs.

## Design

A needed arc is a shortest path, so its weight is the matrix's entry. A region therefore keeps only a set of bits per row, and contracting a vertex is one Floyd-Warshall step and one union per neighbor.
No list is searched or updated until the region ends. The step also improves the bounds. Unlike the earlier adjacency matrix (fb75600b), exact 15-bit and 30-bit regions have no scalar work per pair.

| Subject | Choice | Alternatives |
|---|---|---|
| The two ends of an undirected edge disagree | Allowed: both keep every edge that a shortest path needs | Reconciling them at each evaluation took up to 5% of the time |
| Rounded weights | A table of exact weights, and a margin measured on the pivot's own arcs | A margin from the hop count is too wide for 15 bits |
| Infinite entries in an exact matrix | The same table | Blocking their vertices needs a retry in wider lanes |
| Terminals | Rows and columns with bases, filled after the sweeps | |

## Each change's gain, on `transport`

| Step | Time | Arcs per vertex | Rows loaded per vertex |
|---|---|---|---|
| bd02dd2b | 1 | 6.8 | |
| Sets of bits, with the old thresholds | 0.9 to 1.05 | 6.8 | 3.4 |
| First threshold 50 instead of 20, and percentile 90 instead of 75 | 0.84 times the row above | 7.2 | 2.2 |
| A first priority that only counts, and no symmetry | 0.78 | 7.2 | |
| Lists without headers, arcs recorded in place, and first priorities from the region's own arcs | About 0.72 | | |
| Reading the lists of a whole ring ahead | **0.66 to 0.72** | 7.2 | 2.25 |

Contracting deeper per visit used to make later visits dearer. With sets, a contraction costs its degree and not the square of it, so the higher thresholds pay.
Aligned rows gain 5% there. Integer scaling of exact weights, with their words read ahead, gains 8% on `float` and France.

| | `float` | France | `raster` | `flights` | `terminals` | `free_zones` | `skips` | `express` | `layers` | Groups |
|---|---|---|---|---|---|---|---|---|---|---|
| Time | 0.8 to 0.85 | 0.9 | 0.8 | 0.75 | 0.46 | 0.75 | 0.9 | 0.96 | **1.1 to 1.2** | 0.8 to 1.06; `layers` 1.3 |
| Arcs | 1.06 | 1.06 | 1.05 | 1.06 | 1.01 | 1.09 | 1.14 | 1.11 | 1.08 | 1.03 to 1.09 |

Cores have 0 to 10% more edges. That of `terminals` has 17% fewer, on 63% more vertices. `layers` loses since ties are still tested pair by pair.

## What failed

| Attempt | Result |
|---|---|
| Ordering by degree and level, with one evaluation per vertex | 9.1 arcs, and 1.3 to 1.6 times the time: the extra shortcuts cost more than the priorities |
| One sweep in the first passes | 1.4 times the time |
| Three sweeps there; two in later passes; regions of 256 rows throughout; rounding to 15 bits instead of exact 30; other limits for ties | Within the noise. Two later sweeps cost `raster` 30% |
| Seeding no region in the slivers between others | Nothing: regions with under 20 inner vertices have 1% of the rows |
| No bounds checks in vector loads | Nothing |
| Reading ahead while the lists are built, and before the sweep is ordered | A fifth slower, and nothing. Not tried on the EPYC, whose cache is smaller |
| On an EPYC with 32 busy threads: narrower blocks, padded or unaligned rows, vectors of 256 bits, and the variants above | 2,770 to 3,180 ns, where the unchanged code took 2,910 and 3,260. So the vector units are not its limit |
| First threshold 80, percentile 95 | 2% less time, for 6% more arcs |

Wrong guess: 2.5 times, from counting instructions. The first version was no faster than the lists.

## Plans stay for roads only

| Cell | Contraction per customization, before | Now | Arcs, contracted and customized |
|---|---|---|---|
| `transport` | 1.7 to 2 | **1.05 to 1.2** | 7.2, 10.1 |
| France, directed doubles | | 1.7 to 1.9 | 3.1, 3.3 |
| France, two-way integers | | About 2 | 3.3, 3.5 |

On a lattice a plan now saves at most 300 ns per vertex and costs 20,000. It also makes the decoded sweep half as large again, and slower. f72a9ab2 is the last commit that plans lattices.
Smaller fronts under a larger contracted top were no faster: 1.03 to 1.35 times with limits of 256 to 64, and likewise on roads. On France a plan saves 0.5 to 1 µs per vertex, and is repaid in 10 to 20 nights.

## Fewer bytes

At full size, the copies of the index are half of the refresh's network limit. Bytes per vertex of a `transport` cell:

| Slots of the arcs | Bytes |
|---|---|
| Patched column | 12.0 |
| Distance to the defining position, patched | 13.0 |
| Distance to the slot's last use: patched; six bits and an escape; its entropy | 9.6; 9.0; 7.4 |
| **Six low bits, and the others only after a miss in a direct-mapped cache** | **About 9.0**; 10.1 with four bits |

Differences of local indexes save 0.45 more. The sweep shrinks from 26.1 to 22.6 bytes, for 25 ns. Its weights take 10.0 bytes, and their entropy is 9.7.

## Whole nights

`bin/benchmark night`, one run each, with two depots of each night checked by certificate. The smaller graphs, with seed 5150, also checked two by Dijkstra.

| Release 0.2.0; now | Refresh | Derivation | Index | Depot run | Speedup |
|---|---|---|---|---|---|
| `transport-26` on 8 nodes of a 32-core EPYC, first night, s | 55.2; 20.1 | 23.8; 5.2 | 19.1; 9.8 | 3.2; 2.3 | 2.7 |
| Its second night | 58.5; 16.5 | 18.6; 3.7 | 20.1; 9.3 | 3.6; 1.8 | 3.6 |
| `float-22` on one node of the busy Xeon, CPU s | 83.8; 37.1 | 29.4; 8.0 | 42.3; 16.3 | 10.8; 11.8 | 2.3 |
| France, directed doubles | 9.9; 5.2 | 3.2; 1.5 | 4.9; 1.9 | 1.6; 1.6 | 1.9 |
| France, two-way integers | 6.3; 2.9 | 2.0; 1.0 | 3.1; 0.9 | 1.0; 0.8 | 2.2 |

**The targets of 4 and 6 times are missed.** The index of `transport-26` takes about as long as it did with plans (8.5 to 11.4 s on other days), but without their 51 s, and has 6.1 instead of 6.8 bytes per edge.
A later commit took 23.8 and 21.8 s, with 11.9 s for the index, on another such machine that had just run two loads; the release did not run there, and the cause is unknown.
It uploaded over 32 instead of 16 connections (533774ea), in 2.5 to 3.0 s and with twice the nodes' CPU time, so that change was removed.
On that machine the first load of `transport-26` from text, with its index, took 48.1 s against the release's 85.2: **1.8 times faster, where the target is 2**. Its profile is flat.

At scale 20, a cold first night of six other shapes takes 0.59 to 0.84 of the release's CPU time. Pruning shapes are the slowest: `skips` and `express` index at 17 to 20 µs per vertex.

## What stands in the way

A cell takes about 1,600 ns per vertex on a quiet core, over four times the limit. On an EPYC with all 32 threads busy, the profile is flat: bounds 19%, evaluations 15%, building and moving lists 20%,
the sweep's order 8%, encoding 4%. Four arcs of a sweep compile to 120 instructions, of which 44 are vector operations.

With doubles, the derivation and the first depot run alone exceed the target's time on France, and take 94% of it on `float`. No index reaches those targets by itself.

Not built:

- One durable copy of each sweep, and three of the cores. That would remove nearly all of the index's traffic, but a read would have to contract a lost cell to exactly its stored core.
- Exact sums modulo 2^64 in the sweep, with three operations per arc instead of seven. Candidates must differ by under 2^63 units, which holds for the short arcs of `float`, but for no directed graph.

Three alternating runs of fabbd647 with seed 6211 then gave 2.5 times the release's speed on the first night and 3.3 on the second ([the runs](earlier-measurements.md#changed-weights)).
The single run of 4abba86e lies within their range, so they show no regression.
