# Entry arcs

## Problem

A sweep of exact sums takes seven vector operations per arc, and a vertex has 7.4 arcs. A source outside a cell uses only about half of them.

All times are thread CPU times on a busy 32-core AMD EPYC, on graphs of scale 22 with cells of 220,000 vertices; equal runs differ by 10 to 20%.

## Selection

Each input of the cell is a source in a 32-bit sweep of rounded weights, and an arc is retained if it is nearly tight in any lane.

| Initial distances of the other inputs | Arcs per vertex |
|---|---|
| Infinite | 5.2 to 6.0 |
| After 2, 4 and 16 rounds of Bellman-Ford on the core, in one cell | 3.98, 3.80, 3.66 |

The first row was the first guess. It is valid, but a sweep only descends, so most of its distances are far too large and make useless arcs tight.
A margin of zero on exact weights changed nothing. Six rounds are used.

## Gains

| Cells' sweeps, ns per distance | All arcs | Entry arcs | And a new order |
|---|---|---|---|
| `transport`, 16-bit lanes | 0.45 | 0.29 | 0.28 |
| Weights times 1,000 | 0.65 to 0.75 | 0.52 | 0.46 |
| `float` | 4.7 | 3.1 | 2.6 |
| Simulated misses per vertex in a cache of 500 rows | 0.69 | 0.61 | 0.17 |

The table omits the sources inside a cell, which need all arcs. With them, 26 per cell here, `float` takes 3.0 instead of 4.2 ns. France with doubles
has 3.0 arcs per vertex, of which 1.6 to 2.2 remain, and 45 sources in each cell; it takes 2.1 ns with and without. A summary of 12 instead of 18 operations, for
vectors without unreachable vertices, gains 1 to 10% more.

The build pays 2.5 to 3.9 µs per vertex on `float`, about a fifth of its time, and 0.5 to 0.8 µs on France. The index grows from 73 to 78 bytes per vertex, and decoding from 70 to 270 ns.

Integers do not get entry arcs. They would save 85 ns per vertex and run, of which a pass for the inside sources would take half back, so the build would be repaid after about 50 runs.

## Out of the build

A refresh is one build and one run, so it paid 3 µs per vertex to save 0.6. Entry arcs are therefore no longer stored. Release 0.3.0 selected them within the second batch of at least 256 sources
that swept a cached cell. That made this batch [more than twice as slow](bugs/second-run-selects-entry-arcs.md).

## Idle work

The selection is now work for a node's `IdleExecutor`, in steps of about a millisecond, apart from the first and the last. It is submitted when the node builds a cell of a loaded snapshot, and otherwise by the second large batch:
after a derivation, a restart or an eviction, and for inbound runs. A batch uses the entry programs that exist. No step starts beside a stage, except on the unused threads of a load's build.

`bin/benchmark --model float --scale 24 --seed 90417 --nodes 8 --memory-per-node 8g --jobs depots,mst --repeats 4 --oracle-sources 0 --verify-sources 1` on a 32-core EPYC with AVX2. Two series, each in run order;
*waited* is the CPU seconds for which the virtual processors waited for their host.

| Version | Waited | Index, s | Four depot runs, s | First tree, s |
|---|---|---|---|---|
| 0.2.0 | 28 | 21.7 | 4.01, 5.22, 3.63, 3.31 | 0.49 |
| Steps on any unused thread but one (a2f5bfd2) | 56 | 11.9 | 5.09, 2.90, 2.87, 3.12 | 0.40 |
| 0.2.0 | 15 | 20.7 | 3.83, 2.93, 2.96, 2.91 | 0.47 |
| a2f5bfd2 | 2 | 9.9 | 4.72, 2.31, 2.08, 2.42 | 0.35 |
| 0.2.0 | 3 | 18.9 | 3.70, 3.15, 2.70, 2.81 | 0.44 |
| a2f5bfd2 | 1 | 9.9 | 4.36, 2.53, 2.23, 2.36 | 0.40 |
| 0.2.0 | 85 | 21.3 | 3.77, 4.11, 5.16, 2.77 | 0.54 |
| **No step beside a query** (55de8565) | 4 | 9.6 | 3.93, 2.62, 2.46, 2.28 | 0.39 |
| 0.2.0 | 349 | 23.9 | 4.34, 3.52, 3.22, 2.98 | 0.56 |
| 55de8565 | 146 | 11.6 | 4.19, 2.64, 2.60, 2.40 | 0.38 |
| 0.2.0 | 2 | 17.0 | 3.08, 2.44, 2.52, 2.51 | 0.39 |
| 55de8565 | 2 | 9.8 | 3.80, 2.44, 2.26, 2.08 | 0.37 |

**The first run still misses release 0.2.0's time**, by 0.7 s in the quiet pair. The benchmark starts it half a second after the index, when about half of the selection's 70 to 80 CPU seconds remain.
The command line leaves about a second more. The jobs' own seconds through it, at 55de8565, in three alternating clusters:

| Idle work during the load's build | Index | First run | Second | Third |
|---|---|---|---|---|
| No | 14.2, 9.7, 9.4 | 4.38, 4.09, 3.58 | 3.21, 2.90, 2.61 | 3.24, 2.36, 2.06 |
| **Yes** | 11.6, 10.4, 10.5 | 3.29, 3.12, 2.67 | 2.55, 2.40, 2.24 | 2.39, 2.15, 1.99 |

The first cluster was disturbed. So unused threads are not free: **the build of a load of doubles takes 0.6 to 1.1 s longer**, probably because two virtual processors share a core. The first run returns that, and the second gains 0.4 s.
A refresh's build and its first run do no selection, as before. Nodes of two cores were not timed.

## What failed: a filter in every pass

A kernel that needs no selection would also have served refreshes. The prototype swept each pass in 32-bit floats first, and gave the exact kernel only the arcs that were tight, within the rounding error, for one of the pass's sources.
Its summaries were equal. Two cells of `float-24` with 8.0 arcs per vertex, on a busy Xeon; medians of nine alternating runs:

| | Arcs per vertex, AVX2; AVX-512 | Time relative to all arcs |
|---|---|---|
| Sources in the order of the request | 3.1; 3.3 | 1.02; 1.14 |
| Sources clustered by their distances to the inputs | 2.2; 2.5 | 0.90; 1.14 |

The count of vector operations had predicted 0.75. The filter took 38% of the samples with AVX2, and the exact kernel has a large cost per vertex: on AVX-512, a third of the arcs took two thirds of the time.
Sevenths of integers also have many near ties. Without bounds checks or loop unrolling the ratios were the same. The prototype was not committed.

Not built: a selection within the build, which would nearly double its CPU time; and a low-priority job, which takes a share of the first run and does nothing after a restart.
Skipping the inputs without arcs would save only 3% of the selection's lanes.
