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

## What failed
- Wrong guess: the estimates per loop were half of the measured costs. Scalar loops over rows take 2 to 6 ns each, and the warm filter's CPU time did not fall with the redesign alone.
- Taking rows from four streams, to break the chains of stores to one vertex, made the search for the lightest edges 1.7 times slower. It is bound by instructions, not by latency.
- `Math.min` instead of the arithmetic minimum gained nothing.
- Dropping parallel cut edges would be wrong: the join takes a missing report for hub 0.
