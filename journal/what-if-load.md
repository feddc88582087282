# What-ifs under load

**Problem.** One local what-if on `transport-26` took 2 to 3 s, but at 20 a minute beside 10 reads a second its p95 was 41 s ([the first working day](night-and-day-benchmarks.md)).

**Method.** `bin/benchmark day` on `transport-24`, seed 9041, with five nodes of two threads on eight cores of a busy Xeon, which is the same work per core. Core-seconds are samples of async-profiler.

## The profile

Twelve what-ifs, one of them scattered, and the base's run.

| Core-seconds | Without reads | With reads |
|---|---|---|
| Index of the scattered what-if | About 36 | About 41 |
| Indexes of the local ones | About 12 | About 13 |
| Depot runs | 29 | 34 |
| Tables | 7 | 10 |
| Reads | | 57, of which 38 sorted cells for routes over hubs |
| Garbage collection | 5 | 34, with full collections |
| Compiler, scrubber, network and the rest | 49 | 63 |
| **p95 of the local what-ifs** | **5.4 s** | **16.1 s** |

The cores offer 24 s per what-if. Without reads the mix took under half of that, yet local what-ifs beside the scattered one took three times as long as alone: stages shared the threads equally, and a task
yielded only to one four times shorter. With reads the cores were saturated. The part cache's policy was not a cause: the full collections and the decoding of evicted programs ended with [the sorts](point-reads.md).

## Changes

| Change | Reason |
|---|---|
| A stage that has used 0.5 s per thread yields to shorter stages of its priority, also in the middle of a task | Needs no estimate of a stage's size. A credit of eight times the long stages' time bounds their delay; reads keep their share |
| It also yields to a stage with a quarter of its time | A local change of several cells became long itself, and then shared its node with the scattered one |
| No task is stolen from a backlog below 0.1 s | A reused cell takes 4 ms at home, and over 100 ms on a node without its program and memo |
| [Rows as differences](sweep-reuse.md), [open groups](open-groups.md) | |

Arrival order among short stages was not built. It would halve their mean time under overload, but a one-source job would wait behind a depot run.

## What grows with the cells

`transport-23` in 8,419 cells has the full size's part counts. A local what-if then spent about 20 core-seconds on creating 27,000 files, and as much on all other work per cell, which on 320 cores is 0.1 s together.
The serial costs were spread thin: 0.3 s for the derivation's job, 0.1 s each for two submissions and the export's plan, and 0.15 s to confirm and commit the run. Two were removed: the survey's 12 to 24 lookups now run at once, and
a cell no longer creates a future for each source.

## The cells' files

That estimate of 0.1 s was wrong for the files, which wait for their disks. On 14 machines with `transport-29`, the groups were done after 0.8 s and the run after 1.7 s, for 540 tiny files per node.

| Option | Outcome |
|---|---|
| Cheaper file writes | 10 to 30% |
| Share the unchanged parts with the base's result | Not built. One changed source changes a part, and results would refer to each other |
| Parts for several cells, numbered from 0 | Not built. Placement follows the part index, so they would all be on the first cells' machines |
| **The cells' parts inside their first-level group's part** | Chosen for indexes that contracted at most a tenth of their cells again: a tenth of the files at full size |

The cells are then values of the dataflow, computed on their first replica nodes, so each what-if finds the same caches. They cannot be stolen, which is why full runs keep a task per cell.
The artifact shares the index's blobs under the cells' part ids, so the catalog, repair, backups and the routing of reads need no new case.

## Slow machines

On 100 machines, 10 to 20% were slow but answered their heartbeats. Every group needs a row of every source, so the last search of the top graph gated the run: it ended after 1.7 to 3.3 s, the median one after 0.7 to 1.0 s.
A group now hedges the slower half of its sources. The next owner has loaded the top graph for its own sources, so it adds one search. It has no baseline, so the groups sweep that source once, and their members see only differences.
The first owner is not marked late, which would move its groups to nodes without memos. Slow nodes still delay the exits, groups and cells that they own.

On those machines the top's rows then arrived by 1.4 to 1.8 s, for 170 to 200 core-seconds of searches instead of 105 to 150. **The day was no faster**, with a p50 of 10.9 against 9.8 s on colder nodes, because the lower levels and the copies have
the same tail. The hedge stays, since it removes one of these gates.

## Results

One run each on the 32-core host: [p95 fell from 41 to 12.5 s](../docs/performance.md), which misses the 5 s. Alone, a local what-if takes 1.4 to 2.0 s, of which 0.9 s are the derivation and the index.
While a scattered what-if builds its index, with 250 core-seconds and about 4 GB of writes, every step of a local one takes four times as long, even its upload. The disk's share of that was not measured.

Yielding frees only the executor's threads. An update with over 32 tasks therefore also pauses for three quarters of the time while short stages run on its node. One run each, the first without the pauses:

| | Local p50, p95 | Scattered p50 | `distance` p95 | The host's core-seconds |
|---|---|---|---|---|
| Without | 6.5, 9.9 s | 22.2 s | 253 ms | 4,190 |
| With | 2.4, 3.4 s | 16.7 s | 52 ms | 3,131 |

The same work took a quarter fewer core-seconds and the scattered what-ifs were faster too, so the host's noise explains a part of the gain. It needs repeated runs, and runs with a killed node.
After that measurement, short stages that ran before the update began were excluded, so that a night's refresh does not pause for its own derivation.

## A killed machine

`transport-26` on the 32-core host at commit 0a7c429a, 20 what-ifs with seed 7351, one run each in this order. Reads were checked against the tables, without certificates.

| Killed | Local p50, p95 | The slowest before the kill | Restoring the shared parts |
|---|---|---|---|
| A worker | 5.0, 10.1 s | 6.1 s | 0.8 s for the snapshot and 0.5 s for the index |
| The leader | 3.3, 6.6 s | 4.6 s | 0.7 and 0.4 s, after an election of 0.6 s |
| Nothing | 3.6, 5.4 s | 5.3 s | |

The guess was that the first derivation after a loss waits many seconds for the third copies of its base. It waits 1.2 s. The 17 s that were measured earlier belong to a commit without the pauses, whose p95 was 10 to 12 s without any kill.
The first run had a new host, and was slower from its start. Its 10.1 s included 3 s in which two healthy nodes did not answer, 8 s after the kill; the cause is unknown, and the run was not repeated. So **8 s is shown only for the leader**.
Nothing was changed for this case. On six cores that could not keep up, local what-ifs shared the threads equally and took 16 to 34 s, also those that were already late before the kill.

## The table

With 9,049 cells, a stored table of 500 by 10,000 takes 2.7 core-seconds on the nodes, two thirds of them to encode 6,000 Parquet row groups, and 0.1 s in the client. Spread over 100 machines that is little, so row groups of several cells were not built.

## Not built

Repairing a cell's hierarchy, as [tried for groups](open-groups.md#options). Reading both versions, compiling and encoding would remain, an estimated 0.25 of a customization's 0.5 s.
