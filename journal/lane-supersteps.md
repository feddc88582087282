# Supersteps of lanes on uneven machines

## Problem

On 100 machines, 500 depots without the index took about 1,000 s, and machines computed 18% of the time. One node's recording shows supersteps of 330 ms, in which a worker's
budget took 130 ms and two thirds of it were used. On 40 machines, the core of `raster-30` had reached 43% after 315 s, with workers 4% busy.

## Method

The real search ran in one JVM on an exchange with a virtual clock. A scan costs one unit divided by its worker's speed. Nodes of eight workers have speeds of 0.5 to 1, with a mean of 0.81,
and the slow ones vary most between supersteps. A barrier adds a fixed latency. The graphs are small, with as many cells per worker as at full size, and the constants that count arcs are scaled with them.
*Time* is in scans per arc of a worker, for 16 sources. The simulator was not committed. Figures are single runs with seed 5, all with equal checksums. **None of this has been timed on separate machines.**

The model gives the old plain search supersteps of 370 ms and 26% of computing, which is near the recording, and 620 s in all, which is less than the real run.

## Scanning at the barrier

A worker that has arrived at the barrier goes on with its due rows, handles frames between tiles, and buffers its updates for the next superstep. That work counts against the next budget. So the budget
only sets how long the slowest worker's superstep lasts, and no clock is read. Searches of less than ten budgets per worker do not overlap, which keeps the counters of tests independent of the host.

| `transport-23`, 192 workers, three blocks | Time | Scans per arc | Supersteps |
|---|---|---|---|
| Before | 18.7 | 4.85 | 180 |
| Scanning at the barrier | 12.1 | 4.77 | 180 |
| And 0.3 of the smallest budget (a third is chosen) | 10.6 | 4.95 | 239 |
| Instead, lookahead only at the barrier; and with that budget | 11.0; 11.2 | 5.17; 5.13 | 224; 259 |
| The former, with a full budget after the early work | 10.9 | 5.11 | 219 |
| Equal machines: before; scanning at the barrier | 7.2; 7.4 | 4.82; 4.88 | 192; 209 |

[The earlier estimate](multi-source-search.md#a-plain-job-of-many-batches) of 15% for a budget in time was wrong: it took the two imbalances for alternatives, but they multiply. A node at half speed
with a full share of the cells needs 9.9, so the rest is the assignment's. `work_imbalance` rises from 1.4 to over 2, since fast workers now do more than others in a superstep; it no longer measures the waiting.

With potentials, looking ahead at the barrier took 2.25 scans per arc on `kronecker` instead of 1.76, so there a waiting worker scans only the open buckets.

## Δ collapsed

A trace of one block on `raster`'s core showed Δ alternating between 0.5 and 10^11, where an edge weighs 60,000. A worker at its budget holds the block's minimum back. The rule for mixed scales then
clamped Δ to four times the advance, which was zero, and the tightened Δ grew back by a few percent in every other superstep. While a block got little of the budget, its Δ doubled unchecked, and its visits' limit halved.

| Core of `raster-22` in 1,114 cells, 80 workers, 96 sources | Time | Scans per arc | Supersteps |
|---|---|---|---|
| Before, with scanning at the barrier | 35.0 | 11.8 | 1,296 |
| Δ at most halves, and grows only up to four advances; a tightening of at most 4 | 29.3 | 11.6 | 1,040 |
| No tightening | 22.7 | 14.7 | 676 |
| And the blended priority below | 20.0 | 12.3 | 603 |
| That, without the limit on growth; with two advances | 22.2; 19.7 | 15.2; 11.8 | 659; 592 |
| That, with the blocks in turns instead of the oldest first; with a lookahead of 4 | 21.7; 21.0 | 12.7; 11.5 | 659; 641 |
| Five times the latency: before; after; without the tiles' budgets (chosen) | 73; 46; 40 | 12.4; 13.4; 12.5 | 832; 489; 386 |
| 500 sources: before; all chosen rules | 21.4; 15.4 | 11.2; 10.8 | 1,233; 713 |

With cells of full size (`raster-24`, 37 workers, 48 sources) the supersteps fell from 556 to 292. The tolerated repeats are a share of all arcs, and a wavefront grows only with their root. With the nine times larger
tolerance that stands for scale 30, there were 142, or 18 per cell across. That suggests 1,200 supersteps at scale 30. A measured barrier of 30 ms would tolerate fewer repeats there than the share does, so none is measured.

Without tightening, `transport-22` on 96 workers took 6.5 scans instead of 5.3. A lookahead of 4 buckets instead of 16, with visits' limits that never fall, restored 5.3, and took 9.6 instead of 11.7. The code has
5 buckets, growth up to six advances, and a tightening of 16 divided by the workers. One worker keeps the old rules. Growing Δ fourfold at the start [failed again](multi-source-search.md#barriers): 20% more scans among medium hubs.

## A second design for `raster`: the order of the lanes

Without fast routes, a lane that is behind never catches up, so 16 lanes took 8.3 scans even in exact order. With m as the row's smallest lane and d as its smallest changed one, on one worker:

| Priority | Scans per arc | Supersteps |
|---|---|---|
| d | 8.3 | 550 |
| d + m, halved in the code (chosen) | 6.0 | 868 |
| d + 1.5 m; d + 2 m; d + 4 m, which are not monotone | 13.6; 28; 114 | 14,000 and more |
| Finish all lanes in each band of m before the next, with bands of about the block's diameter; of half of it | 6.8; 9.1 | 13,169; 27,165 |
| One such barrier, at 1.5 diameters, which a search does not know | 5.6 | 2,152 |

On 80 workers the bands lost (28.7 against 22.7), and eight lanes took 27.9. `transport` gains 2% of its scans, less than the minimum costs, so only distributed searches of long rows blend.

Distances on `raster-30` exceed 32 bits, and the search then started again with 64. It now keeps the lanes below the saturation, which are exact, and queues only those that an arc takes beyond it. That was tested, but not timed.

**`raster` still misses its target of 3 ns per distance.** Its search has 0.8 to 1.3 scans per distance, which alone take several times that.
Only a stored [nested dissection](uniform-regions.md#nested-dissection-of-the-top-measured-not-used) removes them.

## The end of a batch

A batch was planned in advance, for incompressible columns and a predicted time. The first were four times too large on power-law graphs, and the second six times too short at full size. After each block, the workers now
extrapolate the bytes and the time that they have measured, and start another only if the batch will fit its memory and end within 55 s. Blocks that have started are finished, unless their columns would not fit.

| 32 workers in one JVM, with the memory per vertex of scale 26 | Batches | Supersteps | CPU ns per distance, warm |
|---|---|---|---|
| `attachment-23`: before; after; in one batch with ample memory | 7; 2; 1 | 1,290; 783; 194 | 22; 15; 11 |
| `kronecker-23`: the same | 3; 1; 1 | 347; 186; 144 | 16; 15; 13 to 14 |

On two real nodes of two workers and 2,750 MB (seed 6011, a Xeon with a load of 80), three runs of `attachment-22` took 14.1, 12.4 and 12.7 s in five batches at 73319927, and 8.3, 7.7 and 7.0 s in one afterwards.
That is one cluster each, and the commits also differ in other work.

The profile is flat: relaxing 15%, the queue and the scanner 20 to 25%, frames 13 to 28%, and encoding 14 to 20%. `attachment` has room for only one block beside its columns, hence its supersteps.

| Not built | Why |
|---|---|
| Checkpoints through which the workers continue, as in a load | Users take turns only between stages. Three blocks that start together took 18.7, and six through a window of three 18.5, so there is little to gain |
| A part per cell and block, which needs no buffered columns | Results have one layer, and every reader would change |
| A measured end for lanes whose sources are not in the order of their addresses | The finished blocks are no prefix of the job. This concerns plain searches without `--no-index`; the search of a core keeps all blocks until its sweeps |

## At scale 26

Commit c1cf1940, 500 depots, one copy, eight nodes on an idle 32-core host with AVX2 only; one cluster per shape, checked by certificate. The earlier figures are from another run and seed, so the ratios are rough.

| Shape | Seconds | CPU ns per distance; target | Before |
|---|---|---|---|
| `raster` | 14.3, 12.3 | 8.6; 3 | 31 s, 17 ns |
| `kronecker` | 11.4, 7.3 | 16; 12 | 9.1 s, 20 ns |
| `attachment` | 26.4 | 19; 12 | Over 50 s |
| `transport` without the index | 138 | 106; 80 | Not run |

The last took 7.2 scans per arc, which no simulation showed. On 32 equal workers, `transport-22` takes 4.55 scans and a time of 4.86, against 4.27 and 5.09 with the old rules of Δ, and 4.10 and 4.75 with a tightening of 3.
That tightening is the first thing to try on real nodes; `raster` would lose by it.

## No method was deleted

For two sources on `raster-24`'s core, one table per source takes 20 ns per distance, and lanes 65 with their graph's construction.
