# Placement groups

## Problem
The catalog named three nodes for each part of each artifact. On a synthetic catalog of 400 nodes and 1,200 runs of
10,000 parts, that took 317 MiB per voter, a status request 2.4 s, and planning one of about 180 repair batches 3 s.
Placements change, so unlike a job's details they cannot move into blobs.

## What the catalog keeps
One table per snapshot, and per artifact a fixed entry with exceptions. `bin/benchmark repair-planning` builds the same
catalog with 30 snapshots: it takes 15 MiB, nearly all of it the tables. The loss of one machine is 2,280 moves of 93,480
copies in 53 log entries.

| Question | Options | Choice |
|---|---|---|
| Parts beyond the snapshot's (an index's groups, a manifest) | The part index modulo the table's size; a hash of the artifact id; more groups | More groups. The release placed such parts by a hash of snapshot and index, so its results already agree with each other, and they convert without a copy. A mapping that depends on the artifact would make the status visit every artifact's parts |
| Exceptions | Per group or per part | Per part. Released results can differ from their snapshot in any part, and the reconciler removes exceptions anyway |
| Ranges | The load writes ranges of cells to the same three nodes | Not yet. The plain search spreads consecutive cells over their holders, so that needs a measurement. The table stores ranges, and a commit joins consecutive parts with equal holders while each node keeps 32 groups |
| Sizes | Per group in the table | Per artifact. Deleting an artifact would need its manifest to update the groups. The planner assumes equal parts, and the target checks its real free space before each copy |
| Digest | CRC-32C; all of SHA-256 | 64 bits of SHA-256. It identifies content; damage is found by the blob's checksums |

The manifest costs each step one more durable write before its commit. The first version wrote it like any part. That
was wrong: a small step writes nothing else to the manifest's holders, so a failing disk there would have failed every
attempt without ever being excluded. The leader now replaces a holder whose write fails.

## Moves
The plan was two log entries: add the new holder, and later remove the old one, with four copies of each write in
between. The commit of a step would then have had to prove that it reached the new holder, and an abandoned move would
have needed a third entry.

Instead each artifact has its number in the order of commits, and the only entry says: these nodes have this group for
all artifacts up to number n. The state machine keeps every later artifact where it was written, as an exception if need
be. That is safe whatever the step knew when it started, so the start of a move is only the leader's hint to new steps,
and a new leader has nothing to resume. `RandomMovesTest` interleaves the halves of moves with steps, deletions, outages
and old disks, and checks after each event that every named copy exists.

| Case | Decision |
|---|---|
| No live node has one blob of a group | The move ends without it, or one lost blob would keep all others at one copy. The blob counts as lost, and a returning node's surplus copy is adopted. The move waits while any node is down but not overdue |
| A drained node has the last copy as a surplus | No drain ends while parts are lost, unless the node has listed its blobs and has no surplus |
| A target restarts or loses a copy during the move | The move starts again; existing copies are only verified |
| A step started before the move ended | Surplus copies stay until it ends. With one copy per part it would otherwise fail with `DATA_LOST` |

`lost_count` first fell to 0 whenever a holder listed its copies again, because a node without a valid inventory was assumed to have them.
A system test caught it once under load. That count now uses each node's latest inventory; the planner still uses only valid ones.

## Converting released catalogs
Voters hold images from different positions of the old log, and must reach the same tables, because new entries are
relative to them. Extending a table while replaying would not do that: the groups would come from an artifact that a
later image no longer has. While old entries apply, a table is therefore exactly its snapshot's placement, and exceptions
are sorted. All voters add the other groups at the first new entry.

## Planning
A plan for each batch, as before, would still scan 300,000 groups thousands of times during a long repair. The
reconciler plans all moves once into a queue, and plans again when a node changes or the queue is empty. Planning all
groups at once also spreads them: a planner that stops at a busy target picks the same least loaded node for all.

The first plan for zones ignored the bytes that leave a node. They count now. The first holder of a group stays, since
it computes the cell, so six nodes in three zones end with 7 to 11 groups instead of 9 each.

A machine without a zone first counted as a zone. The last machine in a rolling restart into two zones would then have
been the third, and received a copy of everything. Only given zones count now.

## Disks
Weights in proportion to the disks would give a large disk a copy of every part, and leave the other nodes' workers
without local cells. Weights are therefore capped at 80% of the median. The planner uses stored plus free bytes instead of
the disk's size, which other programs may share.

The release let balancing take half of a node's free space *per batch*, which converges on all of it. The limit is now
half of the node's capacity in total.

## Nodes with many blobs
| Structure | Before | Now |
|---|---|---|
| The store's index | A hash set entry per blob | A sorted array of parts per artifact |
| Deleting an artifact | A scan of the directory | The index |
| A listing | One message | Pages of 8,192 artifacts, in which equal lists of parts are sent once |
| Garbage collection | All artifact ids to the leader after each deletion | Pages of tombstone ranges from the leader |
| Deleted files | Found by the scrubber's pass, at least 1 ms per blob | Found by listing the directory, for at most 2% of the time |

A store of 600,000 blobs in 200,000 artifacts takes 14 MiB of heap.

## Checks on real processes
| Check | Outcome |
|---|---|
| `bin/fault-test`, seed 31 with all kinds, and seed 77 with disk faults, drains and losses during moves | 36 and 138 faults, no violation |
| Seven nodes written by the release, with a repair and a returned node, then started with this build | No blob was copied. The only new files were the jobs' details |
| A node with a disk of 160 MiB joins five large ones that hold 65 to 78 MiB each | Its weight is less than one group, so it receives nothing and stays `up` |
