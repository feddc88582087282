# Machines whose hosts withhold processor time

**Problem.** On [100 virtual machines](where-the-time-goes.md), a fifth lost over a third of their processor time, and all others waited for them two thirds of the time.
They answer their heartbeats and pass every check, so nothing noticed them. [An earlier entry](slow-machines.md) had rejected a speed per node as too unsteady.

## The signal

| Option | Outcome |
|---|---|
| The delay of the node's timers, which heartbeats already carry | Not used. It follows the node's own load and its collections |
| The threads' waits in the run queue, or the duration of tasks | Not used. A node with more work looks slower, and so does one of many nodes on a busy host |
| **Stolen ticks among those that the machine asked for, and processors lost since the start** | Chosen. Neither depends on the assignment. Nodes of one host report the same share, so none of them is slow |

That run's 14 minutes of `/proc/stat` were replayed against several rules, with an update every 10 s. *Speed* is the share that a machine really got in the following 3 s, averaged over the busy seconds; the median machine's was 0.87.

| Half-life at full load; slow below, and until, of the median | Slow machines | The slowest other machine | A barrier's speed with proportional shares | Changes a minute |
|---|---|---|---|---|
| No rule | 0 | 0.34 | 0.34 | |
| 1 s; 80 and 90% | 24 | 0.52 | 0.45 | 41 |
| 3 s; 80 and 95% | 25 | 0.50 | 0.44 | 22 |
| **10 s; 80 and 95%** | 22 | 0.47 | 0.42 | 10 |
| 10 s; 70 and 80% | 11 | 0.42 | 0.40 | 7 |
| 30 s; 80 and 95% | 20 | 0.43 | 0.39 | 5 |

Each change moves values to nodes without their [memos](sweep-reuse.md), so the rule is not the quickest. **It should gain a quarter to two fifths there, not the factor of 2.6 to the median**: some machine that was fast is always becoming slow.
The lost share was largest while the machines were nearly idle, which suggests that much of it is the wait of a halted virtual processor for its host.

## What a slow node gets

| Work | Rule |
|---|---|
| Values of a dataflow, reads, workers of a small derivation | It is the last of the replica nodes |
| Tasks of a stage with at most four per worker | The same, since such a stage ends before a task could move |
| Other tasks, and the cells of a collective stage | A share by its speed, from its own replicas, whose caches are warm |
| Stealing | Only from a backlog; no waiting task and no duplicate |
| A load | **Unchanged.** In the replay, shares that were fixed for 210 to 270 s gained nothing (0.34 to 0.34, and 0.28 to 0.27), and they would skew the placement for good |

Fewer workers instead of fewer cells were not built: a worker's budget and the plan's batch width follow the worker count. An attempt after a lack of memory divides its work evenly.

## Measurement

`transport-23` on five nodes of two threads, on a busy Xeon. Four nodes shared five cores, and the fifth had half of a core, which it reported as 50%. The same processes ran alternately with and without that report:
the affinity of their main thread, which is idle, decides it. All summaries were equal.

| Seconds, three series | All healthy, on five cores | Slow, unnoticed | Slow, noticed |
|---|---|---|---|
| 500 depots, median of three | 0.97 | 2.38, 1.45, 1.41 | 0.95, 0.97, 1.03 |
| 32 sources without the index | 6.8 | 12.2, 13.2, 13.6 | 8.7, 9.9, 9.0 |
| Tree, median of three | 0.32 | 0.55, 0.46, 0.44 | 0.27, 0.27, 0.19 |
| Local what-if, median | 1.26 | 1.62, 1.88, 1.61 | 1.20, 1.18, 1.09 |
| The slowest one | 1.70 | 3.50, 3.43, 3.37 | 1.83, 1.61, 1.63 |

Each series had five what-ifs. The rules were not timed apart. A slow node still stores its copies, may be the leader, and parses its own files.
