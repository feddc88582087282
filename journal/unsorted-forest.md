# The tree from unsorted cells

## The problem
Users run a tree once per snapshot, so the first one counts. Since cells store their rows by edge id, it began by sorting every
cell. On `random-22` (4 cores) the first tree took 3.7 s and a later one 1.15 s; on `transport-22`, 0.49 and 0.2 s. The filter also had no
warm-up: at release 0.2.0, the first tree of `random-24` took 150 s of CPU and a later one 40 s.

## Roofline
Per row of a `transport` cell, on one thread of a Xeon at a low load, in ns:

| Read and sort, as before | Open the columns | Unpack three columns | Find each vertex's lightest edge | Kruskal on sorted rows ([boruvka.md](boruvka.md)) |
|---|---|---|---|---|
| 42 | 3.8 | 6.9 | 6 | 17 |

So a road-like cell costs at least 17 ns per row before its first edge is contracted, which is all that release 0.2.0 spent on its stored order.

`random` has 7 to 8 rows per vertex. Two scans of them take about 200 ns per vertex, about 7 queries at 23 ns another 160 (the count is an estimate), and the
candidates 100. PBBS filter-Kruskal needs 810 ns per vertex on the same four cores, so **twice its speed lies below this design's floor**, before any superstep.

## Design
- A key is a weight's leading bits and the row, so one minimum per vertex finds its lightest edge and breaks ties by id. Doubles do not fit; equal leading bits then compare whole weights.
- The filter scans twice. The first scan links the vertices and keeps the lightest 1.4 edges per vertex for three passes. The second keeps the edges outside the giant component.
  Limits come from a sample. Only components are compressed between passes, and vertices once.
- With locality, `CellReducer` runs Borůvka's rounds in the cell, and only the rest is sorted. Its result is cached, so a repeated tree says nothing about the first.
- A forest part marks positions (version 2). Exports and verifications convert it, with one more sort of the weights.

## Changes, each by itself
| Change | Measured on | Before | After |
|---|---|---|---|
| Rounds in the cell instead of the sort | `transport`, ns per row | 42, and Kruskal on all rows | 39, and Kruskal on 11% |
| Dropping parallel edges between components | The same: rows left; time relative to the sort | 11%; 0.86 | 2.4%; 0.80 |
| No rounds in a cell of mostly hubs and ghosts | `kronecker`, time relative to the sort | 2.9, for 8% fewer rows | The sort itself |
| The filter without a sort | `random-22`, supersteps | 441 | 374 |
| The count folded into a query, selections sent once per pass, and the last 8,192 edges gathered | The same | 374 | 210 |
| Two values per load when unpacking | Share of the profile | 14.5% | 10% |
| Queries grouped and deduplicated in one loop | The same | 18.0% | 16.3% |

The host's load average was 30 to 250, so the shares and ratios are good to about a tenth.

## Whole jobs
Eight nodes of four workers on a 32-core EPYC, seed 811, three alternating clusters per version. Seconds of the first tree of each snapshot, and then of the
second. The total weights were equal in all runs, and the receive imbalance at most 1.02. The night changes one edge in 2,000, and so every cell.
The host took 4 to 11% of the virtual processors' time.

| Graph | First, at 73319927 | First, now | Second, at 73319927 | Second, now |
|---|---|---|---|---|
| `random-24` | 10.2, 6.1, 6.5 | 1.9, 2.4, 2.2 | 3.3, 1.7, 1.6 | 1.6, 2.1, 1.9 |
| `attachment-23`, after it | 1.90, 1.19, 1.16 | 0.80, 0.93, 0.71 | 1.02, 0.78, 0.86 | 0.75, 0.76, 0.67 |
| `kronecker-23` | 0.52, 0.56, 0.75 | 0.57, 0.56, 0.57 | 0.30, 0.31, 0.40 | 0.36, 0.36, 0.34 |
| `transport-24` | 0.53, 0.55, 0.57 | 0.36, 0.37, 0.49 | 0.25, 0.29, 0.27 | 0.18, 0.16, 0.23 |
| Its night | 0.71, 0.65, 0.75 | 0.43, 0.46, 0.60 | 0.23, 0.24, 0.27 | 0.15, 0.18, 0.19 |
| 500 terminals on `free_zones-23` | 3.3, 3.0, 3.3 | 2.8, 2.8, 2.9 | 1.21, 0.81, 0.81 | 0.81, 0.93, 0.94 |

The first tree of `random` fell from 167 to 206 s of CPU to 37 or 38 s. Most of that is the warm-up, which the filter now has; it was not timed by itself.
It and the load are 2 to 9 s longer together.

An earlier, quieter series alternated release 0.2.0 with the state of 4b735785. The release took 6.9, 5.5 and 5.2 s for the first tree of `random-24`, against 1.8, 1.6 and 1.5 s.
On `transport-24` it took 0.32 to 0.35 s, and 0.25 to 0.31 s on the night. **The first tree of a road-like graph is therefore still slower than in that release**,
by about half after a night, although the two series ran on different hosts.

Beside PBBS filter-Kruskal with huge pages, on the same four Xeon cores and graphs of scale 22, a warm tree took 0.94 to 1.57 s on `random` against 0.72 to 0.82 s, and 0.89 to 1.21 s
on `attachment` against 0.74 to 0.81 s. **The target of twice its speed is missed.** The warm profile is flat: queries 16%, candidates and links 15%, unpacking 12%,
the lightest edges 12%, and selecting the scanned edges 10%.

## What stands in the way
- Every loop over rows is scalar. Vector forms of the unpacking and the filters were not built; they would need their own warm-up.
- Only a stored order by weight, or reducing the cells in the index step, would restore the release's first tree. Both would slow every refresh.
- A cell of an earlier release is now sorted by edge id before its first tree. That was not timed.
- The tree over terminals has no warm-up: its first run takes 124 to 136 s of CPU, and a later one 16 to 18 s (13 to 15 s before, on cached sorted cells). A depot run and a
  tree take 0.6 to 0.7 s together, so that target is missed too. A quarter of a later run builds the search graph of two words, and a fifth scans for parents and links.

## What failed
- Wrong guess: the estimates per loop were half of the measured costs. Scalar loops over rows take 2 to 6 ns each, and the warm filter's CPU time did not fall with the redesign alone.
- Taking rows from four streams, to break the chains of stores to one vertex, made the search for the lightest edges 1.7 times slower. It is bound by instructions, not by latency.
- `Math.min` instead of the arithmetic minimum gained nothing.
- Dropping parallel cut edges would be wrong: the join takes a missing report for hub 0.
