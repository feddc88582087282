# The depot run as tasks over a dataflow

## Problem

The indexed run was one collective step with two supersteps per level. On 400 machines, the mean worker was busy for 2 of 11 s, and
7 s passed distances down six levels, through few workers and with a barrier each. Any fault repeated everything.

The limit at that size is about 1.3 s of sweeps per core, plus one transfer per level of 20 to 40 MB per node.

## Options

| Option | Result |
|---|---|
| Two committed stages: the upper levels, then the cells | Not built. A task of the first stage needs the top search of its sources, 32 CPU seconds in all, so that needs a third stage. The 17 GB of copies would also precede the cells instead of overlapping them |
| Storing a higher level | Not built. It halves the copies, which now overlap the sweeps anyway, and adds a sweep to every read |
| Tasks that repeat their ancestors' sweeps | Built in 1f3fc3b0 as `repeatedLevelCount`, and removed in 2a3a22a0 |
| **Blocks of sources pipelined through the levels, inside the cells' stage** | Chosen |

In the chosen design, a value is one source's upward search or one block's sweep of a group. Nodes pull values from the holders of
a cell of that group, and a value that is lost is computed again from its inputs. Only cells and stored parts are tasks. There is one
commit, and no placement had to change: a load already gives consecutive cells the same first holder.

The stored layout is unchanged too, with one part per cell and per group, apart from a trailer with the totals. One file per group
was the plan. It needs parts whose index differs from their placement, and tasks of ten cells, of which 800 cores would get 1.3 each.

Seven nodes on a busy host, `transport-23`, two series of three runs each:

| Levels that each node repeats | MiB sent | Sweeps of the first level; of the second | Seconds, best of each series |
|---|---|---|---|
| **0** | 67 to 102 | 64; 32 | 0.72, 0.38 |
| 1 | 44 to 50 | 112 to 128; 32 | 0.41, 0.36 |
| 2 | 16 to 21 | 144 to 160; 224 | 0.63, 0.65 |

The host's noise hides any difference between the first two rows, and they were not compared over a network. Repeating doubles the groups' CPU time,
and a node that takes over one cell would sweep its whole group, so it was removed.

## One host

`transport-25`, seed 21, 8 nodes of 4 threads on 32 otherwise idle vCPUs of an AMD EPYC, alternately. Each cell lists four consecutive runs, in seconds. This
is the first version with tasks; the changes to the [compiler's options](sweep-warm-up.md) came later.

| | 68553c8 | Tasks |
|---|---|---|
| `transport` | 3.27, 2.06, 1.88, 1.93 | 2.58, 1.72, 1.22, 1.12 |
| Again | 2.97, 2.10, 2.04, 1.99 | 2.69, 1.52, 1.34, 1.22 |
| `float` | | 6.65, 5.49, 5.22, 5.10 |
| `express` | | 5.23, 4.62, 4.49, 4.22 |

A warm run is 1.7 times as fast, against a target of 2. Its first cell starts after 0.3 s, and the cells take 0.6 s of the rest. `transport` sends
100 instead of 400 MB, and `express` 0.63 GB instead of the last collective version's 2.9.

## 63 machines

`transport-28` on machines of 2 cores: 6.9 s for the first run, then 3.8, 3.9 and 3.2 s, and later 3.1, 3.1, 3.2 and 3.2 s. Groups were still moving
during the first four. 68553c8 was not run on these machines.

| A warm run | The median node is done after, ms |
|---|---|
| Upward searches | 150 |
| Top graph | 170 |
| Levels 3, 2, 1 and 0 | 230, 320, 590 to 840, 1,200 |
| Cells | 2,500; the last node after 2,900 |
| Commit | 3,200 |

The mean core is busy for 1.4 s. A cell took from 50 to 250 ms, depending on the machine, so nodes swept from 10 to 30 cells. A cell needs all eight
blocks, so the slowest node above it decides when it starts.

**A fixed hedge delay was wrong.** After a restart of all nodes, every answer took longer than 550 ms. There were 4,357 hedges, nearly every value was computed twice,
and the run took 15.6 s. An owner is now late only if it answers none of a node's calls, and the limit grows with the usual delay: 695 hedges, and 13.0 s.
The later runs of those restarted clusters took 3.8 to 6.4 s, beside moves of groups.

The first run waited 0.8 s for each part of the last level, which 32 nodes read from three holders. They now read 16 stripes and exchange
them. That was tested on one host only.

## Memory

The first version decoded a cell when its task was prepared, and kept every group's program until the end. Seven nodes of 128 MiB then failed on `transport-23`,
whose decoded index has 600 MB. A program is now held only while it is swept; with 192 MiB the run takes one attempt.
Their index was built on larger nodes; priorities-and-memory.md has the reservations for that case.

## The row codec

Rows between levels are differences in 2, 4 or 8 bytes, so that one instruction converts a vector. The expectation was that rows within a node need no encoding. As longs
they would take 68 MB per group, so they are encoded too, and one mechanism serves both. Codec and stored columns are now about 8% of a warm job's samples.
Loading the next 32 rows early, and transposing 16 columns at once, together saved about a tenth of the groups' time, which is within the noise; only the second was kept.

## CPU time against the release

One node of four threads on a busy host, restarted, with nine runs of each version in turn. The ratios are of the medians of the whole process's CPU time in the last five; all totals agreed.

| | `transport-23` | Weights times 1,000 | France, 0.01 minutes | France, milliseconds |
|---|---|---|---|---|
| 68553c8, s | 4.78 | 4.93 | 0.62 | 0.60 |
| Tasks, s | 2.90 | 4.34 | 0.58 | 0.61 |
| Ratio | 1.65 | 1.14 | 1.07 | 0.98 |

The targets of 2 and 1.4 are missed. With weights times 1,000, the 32-bit kernel has over half of the samples, and it has not changed. [Entry arcs](entry-arcs.md) are the one known way to shorten it.
France is too small to show a gain: its upward searches cost as much as its cells.

An earlier series gave 1.35 and 0.92. That version started a thread to look up the group of each upward search, which had 6% of the samples; the rest of the difference may be noise.
