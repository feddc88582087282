# Balancing a plain wave

Delegating hubs left `work_imbalance` at 2.4 for 16 sources on `transport-26` with 32 workers, against a limit of 1.5.
The cause is geography: a wavefront covers few cells, and all sources pass the same hubs at about the same time, so even
128 sources gave 1.88. Figures are counters of workers in one JVM, which do not depend on the shared host. The
*critical path* is imbalance times relaxations per arc: the busiest workers' work over a perfect share of the necessary
work. It is the figure to minimize, because wasted work on idle workers lowers the imbalance and gains nothing. The
rules were tuned on seed 1; [scale-failures.md](scale-failures.md) has seed 7 on real processes.

## Budget and lookahead

`transport-22`, 192 cells, 64 workers, 16 sources, cells dealt by size:

| Design | Imbalance | Relaxations per arc | Critical path | Supersteps |
|---|---|---|---|---|
| Every worker drains its open buckets | 2.53 | 1.03 | 2.60 | 96 |
| Buckets twice, four times as large | 2.36, 2.44 | 1.06, 1.10 | 2.49, 2.69 | 78, 92 |
| Budget of 1.2 times the mean; a bucket closes when every worker has served it; first sources first | 2.36 | 1.02 | 2.39 | 624 |
| The same, oldest bucket first | 1.95 | 1.01 | 1.98 | 520 |
| Budget, and lookahead of 1, 2, 4, 8 buckets | 1.75, 1.51, 1.42, 1.23 | 1.02 to 1.07 | 1.78, 1.56, 1.48, 1.32 | 466, 399, 262, 164 |
| Lookahead of 1, 2, 4, 8 and 16 buckets in turn, no budget on the open buckets | 1.37 | 1.09 | 1.48 | 128 |
| Both | 1.25 | 1.09 | 1.36 | 154 |
| Both, and buckets close without waiting for every worker | 1.27 | 1.09 | 1.39 | 164 |
| The same in two passes, 2 and 16 buckets (chosen) | 1.23 | 1.10 | 1.35 | 181 |

An earlier trial had concluded that a budget cannot help, since idle workers have nothing in any open bucket
([adaptive-delta.md](adaptive-delta.md)). That was right, and it pointed at the remedy: they have plenty in later
buckets, and nine tenths of that is already final. Larger buckets do not have this effect, because the busy workers
then also do the doubtful work.

Waiting for every worker to serve a bucket needed per-cell round state, and was worse where it matters: 1.73 against
1.15 relaxations per arc on mixed scales, and an imbalance of 4.8 against 2.8 with all sources in one district. Serving
sources in a fixed order staggers them like a pipeline; rotating the order, or visiting cell by cell, raised the
district's critical path from 3.45 to 4.05 and 4.48. None of these variants was committed.

## Hubs in the lookahead

On the small `large-hubs` test the lookahead raised relaxations per arc to 1.28: it spread a hub's tentative distance
over the whole graph. Shrinking the lookahead once waste is measured did not help (1.29), because wrong first
relaxations count as waste only when they are corrected. Withholding hubs from both passes gave 1.09, but raised the
critical path of 8 sources on `transport-22` from 1.83 to 2.26. They are withheld from the far pass only, which also gives 1.09.

## Which cells a worker gets

A load writes consecutive cells, which are neighbors, on one node, and the assignment kept them there. `transport-26`,
288 cells, 64 workers, 8 sources, budget and lookahead on:

| Assignment | Imbalance | Supersteps | Bytes sent |
|---|---|---|---|
| Contiguous | 2.06 | 336 | 12 MB |
| Round robin | 1.36 | 168 | 26 MB |

`CellAssigner` approximates round robin by giving each cell in turn to its least loaded holder, so that few are
fetched. Indexed waves and trees keep the contiguous order.

## Barriers between machines

A barrier costs 2 to 4 ms there, the time of 100,000 to 200,000 arcs. One source on `transport-26` with 64 workers;
the last column is a model, at 20 ns per arc and 3 ms per superstep:

| Smallest budget | Critical path | Supersteps | Seconds |
|---|---|---|---|
| No budget, no lookahead | 5.23 | 105 | 1.18 |
| 100,000 arcs | 2.64 | 446 | 1.78 |
| 400,000 arcs (chosen) | 3.02 | 123 | 0.87 |
| 1,000,000 arcs | 3.01 | 119 | 0.86 |

The first choice, 100,000, had the best imbalance and was slower than no remedy at all.

## Wave width

On `transport-26` with 64 workers, 8 sources give an imbalance of about 1.4 and 4 give 1.76. The smallest wave is
therefore one source per 8 workers, up to 16, where it was always 16. A narrower wave lets other jobs start sooner and
loses less to a failure.
