# The upper levels of a refresh as one stage

**Problem.** After the cells of a night, the groups took three stages and 5.3 s on 100 machines of 2 cores, with 85% idle. A [subtree](index-stages.md#subtrees) suits a node of eight threads.
With two, the first stage built five groups on each of a third of the nodes, and every stage waited for its slowest node, its sweeps, three synced copies and a commit before the next read the cores again.

## Options

| Option | Why not, or why |
|---|---|
| Groups in the cells' stage | The last cell still precedes the whole chain, and a commit and an opening take only 0.25 s. The levels would have to be adopted before the cells' cores show whether they still suit the weights |
| Group tasks that wait for each other's parts | A part exists only after its sweep is compiled and written. A later generation could not find the parts that went to spare nodes |
| Contracting all cores first, and compiling and copying the cells' sweeps beside the groups | It could hide the chain, for 0.5 GB per node and a burst of copies that would look like slow disks. Not built |
| **One stage in which the cores are values**, as in the depot run | A lost value is computed again from its members, down to the committed cells. No new rule of recovery |

## Design

A group starts on the node of its home as soon as its members' cores have arrived. Their sweeps are compiled and written meanwhile. The tasks only write what the values contain, so a task that an idle node takes repeats no contraction.
The sizes for the summary travel up the same tree, so no node calls more than its members' nodes.

A level with three nodes per group is built twice, and a parent fetches the core from the copy that first reports it. Hedging after a delay could not help: a machine at half speed ends before a duplicate that starts when it is overdue.
Both copies get nodes that have been idle longest. A home's replica nodes would be simpler, but a third of the second level's duplicates would then share two cores with another group.

A node keeps its groups' cores and parts until the stage ends. If they could take more than a quarter of its memory, the planner uses subtrees as before. A load plans each level from the one below, and a what-if keeps its subtrees.

## Measurements

`GroupDataflowTest` counts two stages for the whole index, and compares the parts byte by byte after lost nodes and a stalled top group.

On one host the stage gains nothing, since no core is idle: 12 nodes of two threads on four cores took 1.1 to 1.3 s for `transport-21` in 1,100 cells, against 0.8 to 0.9 s in two stages. That version rounded the pieces per group up, which cut every
group of the first level in two; they are now rounded down. Six nodes on those cores then took a median of 0.47 s (0.35 to 0.59), against 0.49 s (0.39 to 0.62) for subtrees, in seven alternating pairs in one cluster.

**On 100 other machines the stage took 5.1 s, against 5.3 s for three.** Each figure is one run. The guess that stages and barriers were most of the time was wrong: the chain is contraction.

| Level | Groups | Mean time until a core exists, s | Last core, s after the start |
|---|---|---|---|
| 1 | 128 | 0.22 | 1.24; the median node's 0.28 |
| 2 | 32 | 0.23 | 1.57 |
| 3 | 8 | 0.53 | 2.01 |
| 4 | 2 | 1.54, of which about 1 on one thread | 3.43 |
| 5 | 1 | 1.53 | 4.73 |

The last cores include the slower duplicates. Level 2 had its last member 0.03 s after that member's core existed.

A third set of machines, which contracted cells a fifth faster and had no late group on the first level, took 4.0 s. On 400 machines, `transport-31` has four levels, which took 3.1 s.

## What stands in the way

| Next | Estimated gain |
|---|---|
| Hedging a late group of the first level | 0.3 to 0.5 s |
| Pieces of the highest groups on several nodes | 0.4 s of level 4, and up to 1 s of level 5 |
| A parallel end of a group's contraction | 1 s of level 4 |
