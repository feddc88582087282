# Moving cells from slow machines: tried and removed

## Problem

On 64 machines (`transport-28`) all workers have the same work within 2%, yet the sweeps of the cells took 1.4 s on the mean worker and
2.7 s on the slowest. Over eight runs some machines were always slow, and all varied by about a fifth.

## Design

Commit c110919 has it, and 9fa4f45 removes it. Each worker timed its first cell, and all workers computed the same greedy plan from
the gathered speeds. One more superstep sent the moved cells' core distances to nodes that store those cells. No worker got more than 1.4 times
the mean work.

Time slices instead of one cell were considered. They raise `work_imbalance` to the ratio of the machines' speeds, which is about 2.

## Result

The same processes with the moves switched on and off in turn; seconds per job.

| | Without | With |
|---|---|---|
| Narrow rows | 4.39, 4.01 | 5.27, 4.92, 4.88 |
| Wide rows | 4.46, 4.13, 3.89 | 5.15, 4.40, 4.26 |
| Wide rows, four busy loops on one machine | 4.43, 5.50 | 4.19 |
| `work_imbalance` | 1.03 | 1.35 |

A second run with busy loops and moves ended without a result. The temporary switch followed the clock, and probably changed
during that run, so that workers disagreed; its error was not kept.

The gain was expected to be 1 s. The barrier after the first cell waits 0.2 to 0.35 s for the slowest worker, and the transfer takes 0.2 s. The first
cell also predicts badly, since it competes with the replication of the groups' results: the slowest worker still took 1.7 times the mean.

Requests for work from idle workers would need no prediction and no barrier, but `Exchange` lets a worker send only while it produces.
