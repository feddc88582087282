# Building the index as tasks

**Problem.** The index of a what-if was one collective stage. It read and hashed every cell to find the changed ones, and read every shared core. The upper levels of any build were
collective too, so a lost machine repeated them, and one thread contracted each of their few groups.

**Method.** Thread CPU on a very busy host, medians, `transport-24` (seed 11) in 71 cells, unless stated. *Serial* is the time until the core exists, without the pieces that other threads take.

## Ghosts keep the snapshot's addresses

A group's ghosts were addressed by a neighbor group and an index in its core. Closing one cut edge renumbered a boundary, and so changed every neighbor on every level.

| Option | Why not, or why |
|---|---|
| Boundaries that only grow at their end | A group still needs its neighbors' numbering. With sea lanes, nearly all groups are neighbors |
| **The snapshot's addresses on every level** | A group is a function of its members alone. Only the two searches across groups resolve ghosts, once per load or batch |

That also removed the input digests, the renumbering after pruning, and two exchanges per level. The leader finds the changed cells by comparing blob ids in the catalog.

## Stages

| Option | Why not, or why |
|---|---|
| One dataflow of values, as in the depot run | A stolen cell would be contracted twice, for its part and for its value. Not built |
| Tasks that wait for each other's parts | Waiting groups can fill the queue of a node that takes over lost cells. Not built |
| **A stage per level, and one task for a narrow rest** | No waits across nodes, and a fault repeats only the lost node's tasks. Each stage shares the layers of the one before |

Inside the last task, a group starts when its members' cores exist. Compiling, encoding and writing a part run beside the next level.

## Subtrees

On 100 machines, four levels and the top graph's stripes were five stages of 1.1 to 2.2 s each, for about 1 s of contraction in sequence. The rest was each stage's reads, and its wait for the slowest machine and disk.

| Option | Why not, or why |
|---|---|
| Group tasks in the cells' stage, which wait for their members' parts | The last cell would still precede the whole chain, so it gains an estimated 1.3 s more. A node would have to read an uncommitted artifact, and the queue could fill as above. Not built |
| Leaving the highest levels open | Every what-if of the day would search and store a larger top graph |
| **A task builds a group with all groups below it** | The last stage did that already. Its levels must be known in advance |

A full build of a derived snapshot takes the levels of its base if its first level has the same groups, and arcs within a factor of 1.5. A load still plans each level from the one below.
A stage takes further levels while one node builds the groups below a root within 20 ms per node of the cluster, and at most 0.5 s. Scattered what-ifs use the same rule.
The plan carries the groups' sizes, so the summary's task reads none.

At full size that plans levels 1 to 3 as 32 tasks, level 4 with its stripes as 8, and the summary. On `transport-22` with 12 nodes of 8 threads on five cores, three stages became one:
0.83, 1.08 and 0.59 s instead of 1.72, 1.53 and 1.21 s. The host's load differed; relative to the cells' stage they took 0.19, 0.26 and 0.19 instead of 0.26, 0.27 and 0.27.
Such a cluster has no slow disks, which are what the change avoids. A full build now uses [a dataflow](group-dataflow.md) instead, if its memory allows.

## The chain of a what-if

Milliseconds until each core exists. Groups cost about 20 µs per contracted vertex on every level, so the chain grows with the root of the graph.

| Groups per level | 1 | 2, 1 | 8, 1 | 16, 4, 1 | 32, 16, 8, 4, 2, 1 |
|---|---|---|---|---|---|
| Chain on one thread | 1,523 | 886 | 643 | 370 | 544 |

Large snapshots already get a fan-out of four above the first level, and at scale 26 a further level would gain an estimated 15%. The levels stay.

`ParallelContractor` cuts a cell by ranges of local indexes, and a group by its seams. It needs no change of the contractor, and leaves cores of the same size within 2%.

| Serial ms | Cell | Group of 16 | Group of 4 | Top |
|---|---|---|---|---|
| One thread | 1,360 | 39 | 69 | 265 |
| Four pieces | 450 | 20 to 32 | 48 to 59 | 218 |
| Without the top's serial end | | | | 85 |

- The guess was that groups would split as well as cells. The ends of sea lanes form an expander, which no cut separates, and its 1,800 dense vertices are most of the top's time.
  A derived snapshot leaves them to the top search, which all workers share: 74,000 arcs instead of 56. A loaded snapshot still finishes them.
- A halo of two rings, blocking the group's boundary, and omitting the serial end on lower levels gained little or made the next level larger.
- On `express-21`, a cell in three pieces has about 4% more sweep arcs. That does not add up along a chain, since a cell is always contracted from its rows.

## On a cluster

`transport-25`, seed 23, 8 nodes of 4 threads on a 32-core AMD EPYC, alternating runs of `bin/benchmark night --nights 2` and `day --one-at-a-time --what-ifs 9`. Both commits have the task stages and the pieces.
Commit c7372ccf adds the shorter serial parts, the omitted end of the top, the cache's rule and, from another change, customization of lattices. A third run of each was cut off before its day.

| Seconds | 173b511b | c7372ccf |
|---|---|---|
| Index of a local what-if, median | 0.98, 1.05 | 0.65, 0.56 |
| With its upload and derivation | 1.15, 1.29 | 0.91, 0.91 |
| Its depot run | 0.63, 0.56 | 0.55, 0.48 |
| Its result, MB | 5.9 | 7.9 |
| Index of 400 scattered edges | 7.2, 7.1 | 4.2, 4.1 |
| Second night: the cells' stage | 7.7, 6.1, 7.8 | 5.8, 5.6, 6.3 |
| Its three stages of groups, with their opening | 0.86, 0.61, 0.64 | 0.58, 0.59, 0.54 |
| Planning after the load | None | 32, 26, 30 |

A stage opens in 10 to 25 ms and commits in 10 to 25 more. So a refresh is nine tenths cells, and a dataflow could gain at most a tenth.
**The target of 0.5 s for a what-if is missed, and its time still grows with the graph.**

## Stopping at an unchanged core failed

Commit f1266b2f compared each new core with the base's, and copied the groups above an equal one. Tripling one random edge left a cell's core equal in 4 of 16 trials, and tripling 20 edges in none:
any changed priority changes the order of all later regions. A core from pieces also differs from the base's whole one. The comparison was removed.

## Not built

- Repairing the stored hierarchy: two sweeps from the change find the vertices whose witnesses may use it, and only their upward closure is contracted again. That closure includes the dense end of each group, so the estimate is a factor of two.
- Groups around the seams instead of nested blocks would make the chain independent of the graph's size, but change the format and the depot run.

## The cache

The build puts its decoded parts into the node's cache. Once that was full of earlier nights' indexes, TinyLFU refused them, since they had never been read. They now replace the least recently used entries.

## Planning

A job of low priority stores the customization plans. As a stage of the build it would delay the index, and as a build of the kind `index` a user's reindex would join it. The leader submits it after the commit and does not
record that intent: if it is lost, the next full build asks again.
