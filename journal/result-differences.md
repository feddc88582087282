# A what-if as differences from its base's result

**Problem.** On 400 machines, a closure of 20 edges stored 866 MB per copy, more than its base's 816. By the parts' sizes, about 570 MB were the cores of the seven unchanged groups of the stored level, 210 MB those of the
[open groups'](open-groups.md) members, and 90 MB the cells' checksums and minima. Nearly all of it equalled the base's.

The traces of 100 machines showed a second problem. [Reuse](sweep-reuse.md) depended on the memos of one node. When a node became slow or late, its values moved, got new baseline ids, and everything below them was swept for all 500 sources.
Four of the seven local what-ifs swept 42 to 80 cells whole, although one or two had changed, and those cells were the last to finish.

## Options

| Option | Outcome |
|---|---|
| Store only each source's exit, and search the top graph in every read | Not built. A later table would search 500 times on every node |
| Share the base's equal parts | Not built. One changed source changes every cell's part, and the open groups' members have none to share |
| Omit a column if its checksum is equal | Not built. It trusts 32 bits |
| Omit what the caches show to be unchanged | Not built. Duplicates of a task must write the same bytes |
| **Name a reference in the plan, and omit a value if and only if it equals the reference's** | Chosen |

The leader takes the latest complete run with the same sources on the nearest ancestor, if that run has no reference itself and the two indexes share nine tenths of their cells. So a chain has no depth, and a refresh never keeps yesterday's result.
The reference and its index are inputs and shared layers of the stage. The catalog, the commit's confirmation of copies, repair and backups therefore needed no new case.

The base does not store the cores of the open groups' members. A read gets them as a read of the base would, by sweeping their old ancestors, and shares those cached sweeps with the base and with all other what-ifs.

## The reference as the only baseline

A result's id is its stage's id, which is the id of the baselines that it left in the caches. With a reference, all rows are differences from that one name, and any node can rebuild what the name stands for:

| Missing on a node | Comes from |
|---|---|
| A root's rows | Its stored columns |
| Any other baseline | One sweep of the parent's block, which verifies the stored checksums |
| A cell's summaries and table | The reference's part, which is on the cell's own nodes |
| A table that the reference lacks | One sweep of the cell, cached for the next what-if |

These start with the stage, beside the top search, and only a block with a changed source waits for them. The same rows let a run [search only the affected sources](affected-sources.md).

A cell with one changed source takes 17 ms on those machines, and loading its program an estimated 80. Two of the seven what-ifs spent 2.5 and 2.8 core-seconds on such loads, probably for the 24 cells of a node that had become slow; moving them also doubles the replica's sweeps.
With a reference, cells and first-level blocks therefore stay on a node that has at least half of the speed, and otherwise alternate between the two other replicas. One host cannot show this, so it was **not timed**.

## Measurements

`transport-22`, seed 77, with cells limited to 4,000 vertices (1,158 cells, three levels) and groups forced open; six nodes of one thread on four cores of a busy Xeon. Six closures, each run four times, with 500 sources and 100 targets.
All summaries and tables agreed. The second column includes the search of only the affected sources, which were 285 and 302 of 500 in two traced runs on this small graph.

| | 6062fe0d | With a reference |
|---|---|---|
| Stored MB per copy; the base has 19.3 | 32.3 to 37.4 | 3.4 to 9.0 |
| CPU seconds, fourth round | 3.9 to 6.0 | 2.9 to 6.5 |
| MB that the dataflow sent, without the copies | 15 to 33 | 25 to 62 |

The dataflow sends more because a searched source's rows now leave the top graph whole; the searcher has no baseline.

In `ResultDifferencesTest`, one closure stores 60 instead of 207 KB. A full run sweeps 4.9 million arcs for its results, and the what-if 0.8; on nodes without any cache, 1.3 instead of 4.9, not counting the groups' sweeps that rebuild the baselines.

### 100 machines

`transport-29` on two cores each, before (6062fe0d) and after (b4b94861), on different machines; the tables' digests were equal. The second run has the search of only the affected sources, but not yet the stable owners.

| Three closures at depots | Before | After |
|---|---|---|
| Stored MB per copy | 268 to 278 | 10 to 16; 16 to 51 for three others in mid-route |
| Seconds from the last search of the top graph to the last copy, alone | 0.80 to 1.09 | 0.32 to 0.60; 0.22 to 0.95 for the other closures |
| Most unchanged cells swept whole after their rows arrived | 79 | 0 |
| Planning on the leader, ms | 23 to 27 | 43 to 72 |

The first what-if after the caches were evicted took 6.9 s, and the next 1.8 s.
The result with 51 MB appears to have a few changed vertices in one root for all sources. Storing a changed core as differences per vertex would shrink it, but every read of that source would then sweep the reference; it was not built.

## The price

- The base's result, snapshot and index stay on disk until the last what-if that refers to them is deleted.
- The first read of a source below a changed group sweeps up to three groups whole.
- A change that affects every distance stores slightly more than a whole result, for the lists of sources and the second columns.
- A changed cell or group has no baseline, so each run of a chain sweeps all that differ from the reference.
- Unchanged seed columns are copied from the reference, and others are computed. A release that changes their bytes must not take an earlier release's result as a reference.

## What failed, or was not built

| Idea | Measurement |
|---|---|
| A scalar kernel for one changed source | Cells of 1.9 million arcs, ms each: 8 to 10 for the vector of 16 lanes with its summary; without a summary, 5.3 to 6.9 for three scalar loops and 6.1 to 7.6 with 4 lanes; 1.2 to stream the arcs. A vertex's loop exit dominates, so the gain is within the noise |
| Aligning that vector's rows | No difference between heaps whose regions do and do not align them |
| One value for a whole unchanged subtree | On the 100 machines, an unchanged block took 0.25 ms and an unchanged cell 0.2 to 0.7, so about 20 ms per node. Half of the what-ifs change one source in every cell, and visit all anyway |
| Shifting a summary by a constant | It is not the reuse of equal inputs that the requirements allow |

**What stands in the way.** A depot whose distances change everywhere costs 24 cells of 17 ms on each machine's two cores: 0.2 s, and 0.4 s on a slow one. A changed cell takes 0.1 s for all sources on one thread, after its group's eight blocks on one or two machines.
Entry arcs would halve the arcs, but integers do not get them.
Without a complete base run, a what-if is stored whole as before.
