# The tail of the cells' stage

**Problem.** On 100 machines of 2 cores, the median machine had contracted its cells after 10.2 s, and the stage ended after 13.3 s. Some machines were idle for the last 4 s.
Only the three holders of a cell may run it, and they took it only once they had a free thread. A slow node's backlog therefore reached its few partners all at the end.
On 400 machines a build also multiplies all timeouts by 8, among them the 0.3 s after which an idle node took a prepared task.

## Simulation

One host has no slow machines, so the rules were compared in a simulation of the stealing alone: 400 nodes of two threads with 24 cells of 0.8 s each, placed on 16 partners. A tenth of the nodes have 40 to 70% of the speed, and nobody knows which.
With the timeouts of 100 machines, the old rule ended 3.4 s after the median node, and the real stage 3.1 s after it. The figures are means of four seeds; the busiest column of partners needs 10.9 s.

| Rule, with the timeouts of 400 machines | Last node, s | Moved tasks | Kept |
|---|---|---|---|
| A prepared task moves only to an overdue node | 14.9 | 391 | No |
| It moves if it would end sooner there | 13.0 | 577 | Yes |
| And a running task is duplicated if that would end sooner | 13.0 | 568 | No |
| **Instead, a busy node takes a task from a peer that is two tasks behind** | **12.1** | 794 | Yes |
| Both | 12.1 | 794 | No |

The guess had been that the tail is a slow node's last cell, which needs a duplicate. It is its backlog.

## Design

Busy nodes already query their peers, to notice lost ones. The answer now has the peer's backlog, and a node that is far enough ahead asks for one task.
It needs a lead of two tasks and of 1 s, and a task moves in this way only once. A further margin of a quarter of its own backlog lost most of the gain in the simulation: 12.6 s.

The first version applied to all tasks of at least 0.25 s. On four equal nodes of one busy host it moved 6 to 9 of 36 cells, which the following depot run then has to load. The mean time of a task included those that had just started,
so a backlog seemed to halve with each start. Without that bias, 3 to 6 cells moved. The rule is now limited to the cells of an index on more than 64 nodes.

## On 100 machines

| One run each, on different machines | Median node's end, s | Stage's end, s |
|---|---|---|
| 6062fe0d | 10.2 | 13.3 |
| 766dada5, with both kept rules in their first version | About 8 | 9.0 |

The second set of machines was faster, so only the tails compare: 3.1 and about 1 s. The two rules were not timed apart.
On 400 machines at 9aa21479, the median node ended after about 9.2 s, the last contraction after about 10.5 s, and the stage after 11.3 s.
