# Reads of hundreds of nodes

**Problem.** On 400 machines of two cores, about 5 s of a what-if were outside its jobs, and ten a minute queued while the cluster was 62% idle.
A stored table of 500 by 1,000 is one batch. Its first cell's replica node, the same for every what-if, called all nodes with a target. Each of them called back for the result's description.

**Method.** `transport-22` in 9,059 cells with 16,384 directory shards, on 20 nodes with TLS that shared four cores, with every call logged. Only its counts carry over.
Counts for 400 nodes are those of `ReadRelayTest`, or are computed. **Nothing here was timed on 400 machines**, and [on 100](what-if-requests.md#on-100-machines) the command was not clearly faster.

## Changes

| Change | Before | After |
|---|---|---|
| A read of over 48 nodes goes through one relay per column of a grid | The reading node has 399 peers | 38; a relay has 19 |
| A node takes the description from its relay | The reading node sends 399 | 38 |
| The description omits a placement table that the node has, and packs the list of nodes | 323 KB, with 530 KB of JSON to parse | 61 KB |
| The node that plans a table of one batch also serves it | A second connection of the client, 6 calls to the leader, and a read of the job's details | 1 call |

At 400 nodes the reading node thus sends about 3 MB of descriptions instead of about 130, and a description fits in a control message, so it needs no second connection.
A load places the copies of a part in one column of the same grid, so most of a relay's connections exist. A cold list of vertex ids takes the same relays.

A relay hedges its own calls. The reading node waits twice as long, and then calls the column directly. A node whose relay is silent asks the reading node for the description after 0.3 s,
since the direct call would otherwise wait for the same load.

## Options

| Option | Outcome |
|---|---|
| Gather through the leader, which has all connections | Not built: 10 MB per table on the one I/O thread that probes and commits need |
| The run gathers its table in one part | Not built: the same 400 peers, on the run's critical path |
| Read a packed cell's table on the node of its group's part | Dropped before it was built. That node lacks the cell's vertex ids, which are 0.7 MB per cell at the first export, against a pack of 160 KB |
| Relays for routes, flows and whole cells | Not built: their many rounds would each take another hop, and their bytes another copy |

## What remains

The client asks a second node for a piece after 1 s, and for a table of one batch that repeats the whole gather. It did so in most exports of the overloaded local cluster.
That cluster also lost three leaders in its first run after a restart, with and without these changes.
