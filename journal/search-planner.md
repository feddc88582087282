# One search planner

**Problem.** Eight classes chose among five runners. Their rules disagreed, so a job could report a method that had not run: the
report named the landmark search from four sources and a quarter of the vertices on a boundary, while the runner tried it from an
eighth, and for any number of sources once its graph was cached. A method's cost, memory, disk size and reader were in four more files.

**Design.** `SearchPlanner` holds an ordered list of `SearchStrategy`. `TaskBatchRunner` asks the task strategies when the leader plans
a stage, and `CollectiveBatchRunner` tries the others on the workers. A batch stores the plan of the strategy that did not decline.

| Question | Options | Choice |
|---|---|---|
| The landmark's two thresholds | Only the strict one changes what runs on graphs with a few large hubs. Only the loose one predicts 3 ns per arc for graphs that decline and take 20 | Both, in one method with three answers: `NEVER`, `POSSIBLE` (tried) and `LIKELY` (tried and predicted). Only a sample of the edges decides, and a submission reads none |
| What a batch records | The strategy's name is a new stored field | The existing `method`. The two strategies with the index share one, since they store the same parts |
| Order | By predicted cost, or fixed | Fixed, so that no job changes its method. Each strategy has `estimateNanos`, by which the list can be sorted |
| Retrying a strategy that declined | Never, for all strategies | Per strategy, from `previousMethod`. The multi-source search gives up after most of its work; the others decline cheaply, and memory may have become free |

A strategy with a new `method` also needs a constant in `SearchMethod`, whose order is stored. A method has at most one task strategy, the first
of that method, and it needs the index. When a search is retired, a strategy with its method must remain for its reader; a test checks that.

**Measured** against commit 13cda3d7, on two nodes of two workers that shared four cores of a busy host (load average 90 to 200).

| Check | Result |
|---|---|
| Ten shapes at scale 17, 1 and 64 sources, with and without `--no-index` | In all 40 jobs, equal totals, `result_bytes` and SHA-256 of the export of up to three sources |
| Their reported method | Equal in 38. One source on `kronecker` now reports `landmark_lanes`, which also ran before |
| `terminals` and `flights` at scale 20, whose 64 sources search the core | Equal totals, bytes and export |
| Node CPU seconds of 500 depots on `transport` at scale 21, nine alternating runs | Median 2.23 (1.77 to 3.59) before and 1.89 (1.51 to 4.70) after: no difference above the noise |

**A wrong guess.** The code was expected to get 500 lines shorter. It got 620 longer, or 260 without imports, comments and blank lines.
The rules that were spread out were short, and the five runners share little but their signature. Five interfaces and records now state what was implicit.
Lines go only when a search is retired.

**Side effects.** Every collective batch has one more barrier, or the same one earlier, to agree on the cells' assignment. If the landmark declines, its search is no longer in the job's
`relaxations_per_arc`, like that of a multi-source search that gives up. The disk estimate follows earlier results that agree in the use of the index, not in the method,
since the method that ran may differ from the predicted one.
