# Searching the top graph only for the affected sources

**Problem.** A what-if searched its new top graph for all 500 depots. On 400 machines that took 173 core-seconds, and every group waited for the slowest of 381 nodes to load the graph. In the traced closure, one depot's distances had changed.

This work had been rejected for [open groups](open-groups.md), since one affected source needs the same load and search as 500 on as many cores. That holds only while the load costs the same on 8 nodes as on 381, and while no machine is slow.

## Options

| Option | Outcome |
|---|---|
| Patch the base's core of the changed top group | Not built. The [suspect shortcuts](open-groups.md#options) are up to half of it |
| Repair each source's base distances on its searcher | Not built. Every searcher would still load the members below the open groups, and search them, since it has no distances there |
| Run the base's dataflow inside the what-if's stage, from the outdated parts | Not built. The derived index lacks the changed group's earlier core, and a chain mixes versions |
| Keep the earlier rows in the consumers' caches | Not built. With a tenth of the machines slow, some of 350 blocks always move, and each would cause 16 to 64 searches |
| **Check each source at the changed members, against the stored reference run** | Chosen. The verdict depends on no cache |

## The check

The changed members' cores are joined, once in their earlier and once in their current version. Their *terminals* are the hubs and the vertices with an edge to another member. The current version is searched from all terminals at once, each of which
starts at its distance in the reference, and from the source's exit if it lies inside. A terminal that this search does not support must have had no support in the earlier version either. `ChangedRegion` has the conditions and the argument. A source that passes has the reference's rows in every shared member, and the search has just computed those of the changed ones.

Joining the members matters: a closed edge between two groups then is no change of any interface.

The first idea was to search only from the terminals without a tight incoming arc. It is wrong for a new cycle of length 0, which lets two vertices support each other, and it fails for every undirected edge of weight 0.
Hence the support must come from a strictly closer terminal, and the paths of length 0 are compared once for all sources. Without that comparison, three of the five cases of `ChangedRegionTest` fail.

Ties make the check conservative, and so does a source in a changed cell, which is always searched. It is skipped if the changed members have over a quarter of the top graph's arcs, and so on every index whose top is one group.

Each block of 64 sources is checked on one of the first [searchers](top-broadcast.md). Another loads the top graph meanwhile, and takes the block's first affected sources. Further nodes start to load only when they are needed.

## Measurements

`transport-22`, seed 901, six nodes of eight workers on four cores of a busy host. The build was patched to leave all upper groups open, so a changed group is about a sixteenth of the top graph instead of a fiftieth.
There were 16 closures of 1 to 17 edges at random positions of random routes. Every summary equalled that of the run on the closed index.

| Change | Searches of 500, in the median closure | Seconds of the depot run |
|---|---|---|
| None | 500 | Medians 0.57 and 0.82; the slowest 0.62 and 0.99 |
| The check, with all sources inside a changed group searched | 40 | Not compared on warm nodes |
| Those are checked too, with their earlier and current exits | 7 | |
| A block with over 24 affected sources is searched as lanes, if the plan has lanes | | Medians **0.40 and 0.46**; the slowest 0.84 and 0.99 |

The seconds are of two alternating series each, and the last row includes all three changes. The first version searched every affected source by itself, whose tasks took 2.5 times as long as those of the lanes when 400 were affected.

Ten closures affected at most 7 sources. Two affected 400 or more; those pay for the check in vain, and start their searches 0.2 s later.
The runs sent 26 MB instead of 12: the changed members' rows travel to the checking nodes and back, and the rows of a single source compress worse.

## 100 machines

`transport-29` on machines of two cores, one run of each closure, with the first version (b4b94861). The code before it (6062fe0d) ran two closures on other machines.

| Closure | Nodes that load; searches | Core-seconds of both | The last search ends at, s |
|---|---|---|---|
| Before | 84 to 87; all sources | 74 to 86 | 1.5 to 1.8 |
| Only the changed group's own sources | 8; 5 or 6 | 2 to 6 | 0.6 to 1.5, with a median of 0.8 |
| A tenth of the sources | 27 to 30; 51 to 60 | 10 to 11 | 1.2; 3.4 in the first what-if of new nodes, and 4.7 with evicted caches |
| Nearly all sources | 100; 461 to 500 | 81 to 158 | **1.4 to 3.0** |

The check added 3 to 12 core-seconds, and was the critical path of the first kind: it ended at 0.5 to 1.3 s, when the slowest of eight nodes did. Its profile was two searches per source, one for each version.
The earlier version's distances are all known, so it now only scans the incoming arcs of the unsupported terminals. On the host above, the checks of the median closure then summed to 1.3 s instead of 1.8 to 2.1, in one noisy series.

## 400 machines

`transport-31` at 9aa21479, six closures that ran twice each. In 0.3.0, the last block of level 4 had its rows after 5.3 s, and loads and searches took 1,350 core-seconds.

| Affected sources | Nodes that load | Core-seconds of loads, checks and searches | The cells' first rows, s |
|---|---|---|---|
| 1 to 7, in four closures | 8 | 10 to 23; 32 in the first what-if | 0.9 to 1.5; 1.6 in the first. In 0.3.0: 5.3 |
| About 80 | 40 | 45 to 54 | 2.1 and 2.6 |
| Nearly all | 249 | 243 to 317 | 2.7 and 3.0 |

**The target of 0.7 s for the top graph is missed.** With few affected sources, the slowest of the eight checks ended at about 1 s, on nodes that also loaded the graph. With 80, the median node had searched by 1.1 to 1.4 s, and one slow node by 2.6 s.
So the check and the load now have different nodes, and up to 16 searches of a block run twice from the start, if every source could have a worker. Neither change was timed by itself.

## What stands in the way

One affected source still needs a node to read the open groups' members, join the top graph and search all of it: about 0.5 and 0.3 s on the machines of two cores. Half of that could overlap the index's build, which knows the members a second earlier.
**A change that affects nearly all sources is no faster than before, and can be slower**, since its loads and searches begin after the check.
A change that affects hundreds of sources, each in a small region, is searched in full for each of them. A repair would need all of their reference rows on the searchers, 2 MB per source.
