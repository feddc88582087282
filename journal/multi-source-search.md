# One multi-source search

## Problem

Three engines searched many sources: the row table ([row-search.md](row-search.md)), the landmark's lanes inside words
([source-lanes.md](source-lanes.md)), and one scalar search per source on a copy of the top graph. Rules about shapes chose among them, and
took rasters for small worlds. A road graph without an index shared no cache miss among its sources. The last commit with those
engines, `DetourFilter` and `LaneFormat` is 09d2322a. No stored format has changed, so no reader has moved to `legacy`.

## Whole jobs

`bin/benchmark --seed 4711 --nodes 4 --threads-per-node 1 --fault-tolerance 1 --repeats 2`, 500 sources, 13cda3d7 and a2c617ab alternately, three
times. Eight shapes ran side by side on four cores each of a 32-core AMD EPYC. Figures are the second run's seconds times four workers, in ns per
distance. Two depots of each run were compared with Dijkstra.

| Shape | Before | After | Target | Sent before, after, B per distance |
|---|---|---|---|---|
| `flights-22` | 11.3 (10.4 to 11.6) | 6.2 (6.0 to 6.5) | 6 | 0.30, 0.06 |
| `terminals-22` | 11.8 (11.7 to 14.0) | 12.2 (10.4 to 12.4) | 10 | 0.05, 0.10 |
| `raster-22` | 13.0 (12.5 to 14.5) | 13.7 (13.3 to 15.2) | 3 | 0.08, 0.08 |
| `random-20` | 221, 230, and a timeout | 146 (146 to 155) | 70 | 25, 1.0 |
| `transport-20`, no index | 154 (150 to 169) | 119 (117 to 124) | 80 | 0.04, 0.13 |
| `float-19`, no index | 333 (323 to 384) | 360 (353 to 360) | | 0.24, 0.59 |
| `kronecker-22` | 44 (42 to 44) | 50 (48 to 54) | 12 | 0.06, 0.57 |
| `attachment-21` | Not in that generator | 48 (48 to 49) | 12 | 0.43 |

The costs were then fitted to these runs. `float` goes back to separate searches, and `raster` to the distributed search of its core,
whose blocks are chosen among all 500 sources.

## Steps

Thread CPU time of four workers in one JVM, in ns per distance, on a Xeon with a load of 30 to 100. A random cache line cost 24 ns there even
when the misses overlapped, and equal runs differed by a fifth. Summaries equalled those of the old engines.

| Step | Result |
|---|---|
| A flat list of arcs, branch-free columns, a bit per pending row, tiles of 4,096 | `transport-21`: 100 with 500 sources and 150 with 128; separate searches 173 |
| A list per tile instead of the bits | 170: a pass read 930 rows to take 47 |
| Rows beyond the threshold leave the list; improvements are compacted in the kernel | 131; a pass reads 137 |
| Tiles of 32,768; of 2,048 | 157; 123. The scans stay at 5.3 |
| Loading the targets first; and the rows' states | `transport` 129 to 125 to 116; `random` on copies 173 to 125. Targets cost 8% on `raster`'s core, so only graphs without locality load them |
| A copy of the graph per node | `random-20` 178 to 125, and 14 to 1 B sent. The row table took 179 and sent 25 B |
| Rows in the order of their potentials, two vectors per column, a transposition in the lane type, sampled code lengths | Together `kronecker-22` 50 to 38 and `attachment-21` 49 to 42. The old engine took 43 and 48 |
| 64 lanes instead of 16 on a core with few hops | `flights-21` 19 to 7; `terminals-21` 25 to 12. The row table took 12 and 9 |
| The distributed search of the core, instead of copies with 64 consecutive sources each | `raster-20` 15 to 11 of process time; 4 scans per arc instead of about 15 |

## What failed

- **Better blocks.** Bisecting the sources by exact distances from 16 of them saved 6% of the scans against the order of addresses (5.21 to 4.89).
  Starting each lane at an offset that aligns it with the others saved 4%, and both 9%. Neither repays its pilot search. More sources per batch do: 3.9 scans with 500.
- **A large Δ**, so that a tile is loaded once, took 6.8 scans instead of 5.3 for the same time. 32 lanes took 7.8 scans for the same time.
- **The first profile was wrong.** The flight recorder put a quarter of the time in the minimum of a row; `perf` with kernels that are not inlined shows 3%.
- **Lanes on a raster without an index** take 10.6 scans and 212 ns, against 180. Weights over twelve orders of magnitude take 16 scans. Hence the two limits on scans.
- **Three sources on 64 workers** keep an imbalance of 2.97. Smaller budgets gave 2.55, 2.22, 2.10 and then 2.44, with up to three times the supersteps. Lanes would
  make them one wavefront. `balancesFewSourcesOnManyWorkers` is still an expected failure.

## Power-law graphs

`kronecker` was slower on real nodes than before, although it was faster in one JVM. The first guess, `InlineSmallCode=700`, was wrong: without it a job
took 10.5 s instead of 10.1. A profile of real nodes showed 32-bit lanes. One of 500 depots lay on an isolated edge, so the ceiling was twice the
detached potential, which added up the weights of all such edges. A path has at most two leaves, and the bound now says so. It still grows with
the detached components of three or more vertices, and on a directed graph with all of them.

Process CPU time of four one-worker nodes in ns per distance, 500 sources, seed 4711, on the Xeon with a load of about 70. Steps are single warm runs; the last
two rows are three alternating runs. All summaries were equal.

| Step | `kronecker-21` | `attachment-20` | Scans per arc | Sent, B |
|---|---|---|---|---|
| a2c617ab | 79 | 65 | 2.6, 0.86 | 1.06, 0.41 |
| Summaries and codes in vectors of ints (`NarrowColumn`), a transposition by interleaving, and the leaves' bound, which only `kronecker` has | 51 | 47 | 2.4, 0.85 | 0.62, 0.41 |
| The priority lane + D + A instead of lane + D, and loading a row's potential first | 34.8, 36.4, 36.1 | 29.8, 32.5, 30.3 | 1.5, 0.54 | 0.48, 0.29 |
| 13cda3d7 | 73.3, 64.6, 72.9 | 61.0, 66.1, 63.6 | | 0.07, 0.35 |

The vector encoder writes the same bytes as the scalar one. On `attachment` the share of encoding fell from 44% to 28% of a shorter job. With D + A the search is
an A* search toward the landmark. It is still monotone, and a row's lanes are due half as far apart. Larger multiples are not monotone: D + 2A took 3.8 scans on `kronecker`, and D + 3A
1.03 on `attachment`. No lookahead, and a window of one block, saved at most 5% of the scans and no time.

The target of 12 is missed. The search is 60% of the time, mostly cache misses, and the transposition 15%, mostly the gathering and storing of rows. Blocks of sources that reach the
same hubs might share more scans, but need a permutation in the stored result.

Cells from the landmark's tree are not built either. Sending and receiving take 4% of the time, and `kronecker` cuts only 6% of its edges. Its
bytes are hub rows in 16-bit lanes, which the old engine packed to the width of their savings.

`DetourFilter` gained by reading cells that were stored in weight order. They no longer are, so the landmark's search now runs on the whole graph.

## Barriers

The core of `transport-17` on eight workers took 59 supersteps, of which 32 searched. One check of the saturation for all retained blocks, and five merged
or removed reductions, leave 47. A Δ that grows fourfold while a bucket costs less than its barrier saved five more, but took 22% more scans among medium hubs. It was removed
in the commit after "Grow Δ faster while a block's bucket costs less than its barrier".

## At scale

With 64 workers, 142 cells and 128 sources on `transport-20`, lanes have an imbalance of 1.54, 6.8 scans per arc and frames of 1,729 B. Separate
searches have 1.43, 1.1 and 339 B. A source takes 5.2 bytes per vertex instead of 8.6. Nothing larger was run.

A batch is planned to take at most 55 s.

## Long rows

The search was 70% of `raster-22`, and `relaxColumn` half of that, at 6 to 8 ns per arc. The same loop in C takes 2.1 ns. The first guess was that a store with a data-dependent
address stalls later loads; in C that costs only 0.7 ns. The compiled Java loop has 50 instructions, with range checks and spills, and this host retires 8 per ns.

By the profile, about one arc in seven improves a lane there. `findImprovingArcs` keeps the tail in a register and stores nothing: 20 instructions, and 2.7 ns from the cache.

| CPU ns per distance, alternating in one cluster | Without | With the filter | And all lines of a row's arcs prefetched |
|---|---|---|---|
| `raster-22` | 11.4, 11.9 | 11.4, 11.0 | 9.9, 10.9 |
| `raster-20` with doubles, lanes forced; separate searches take 34 to 43 | 46 | | 26.5, 25.2 |
| `terminals-22`, 64 lanes of 16 bits | 9.9, 8.9 | | 9.2, 8.9 |
| `flights-22`, the same | 5.6, 5.4 | | 5.6, 5.7 |

Lanes of 16 bits therefore have no filter, and cores of doubles now take lanes. A tenth of Δ's limits cut `raster`'s scans by a quarter, with 3.5 times the supersteps and no less time. So did 32 lanes.

**`raster` misses its target of 3.** `raster-26` (seed 31) takes 17 ns of CPU time and 30 of the cores' time on 32 workers, with 0.8 scans per distance against 0.5 at scale 22, and 1,657 supersteps.
That was before the budget grew with the blocks, as described below. At scale 22 its sweeps, their inputs and the result take a third of the job, and its search is 4.4 scans of 1.9 arcs per vertex. Only a stored
nested dissection removes that search ([uniform-regions.md](uniform-regions.md)); computed per job it costs as much as it saves. Sweeps of the water in four fixed orders were not built: by estimate an arc would be
scanned about 40 times, since paths cross many groups.

## A plain job of many batches

Counters of 64 workers in one JVM, on `transport-21` in 644 cells, with 128 sources and three blocks in flight. That resembles a batch at full size. The critical path is the scans per arc times the imbalance.

| | Scans per arc | Imbalance | Critical path | Supersteps |
|---|---|---|---|---|
| The next 128 of 500 depots | 6.84 | 1.28 | 8.75 | 361 |
| 128 of them that are consecutive by address (chosen) | 4.79 | 1.41 | 6.75 | 348 |
| And a smallest budget of 3% instead of an eighth of a block's scans (chosen) | 4.83 | 1.29 | 6.24 | 323 |
| And a budget of 1.1 instead of 1.3 times the mean (1.15 is chosen) | 4.81 | 1.25 | 5.99 | 340 |
| At 3%: no lookahead; one pass of it | 4.55; 4.58 | 1.74; 1.53 | 7.93; 7.00 | 513; 379 |
| At 3%: a fifth of the tolerated repeats; four times as many | 4.16; 6.32 | 1.45; 1.17 | 6.02; 7.37 | 460; 182 |
| At 3%: seven blocks in flight | 4.63 | 1.20 | 5.55 | 203 |

The order needs no stored permutation: a flag in each batch says that the job's sources are sorted by address. It is set only with `--no-index`, so the readers of an index keep ascending sources.
The small budget doubled the supersteps of `raster`'s core, which has 32 blocks in flight, so it now grows with their number.

A stage gets half of a node's budget, which at full size holds about three blocks. A budget in time instead of arcs was not built: a machine at half speed still has its share of the cells, so it would gain about 15%.
