# A what-if outside its run

**Problem.** The target is 3 s for three commands. On 100 machines of two cores at commit 6062fe0d, a what-if on `transport-29` took 6.6 s, and the cluster was busy for 2 s of it:

| Seconds | From; to |
|---|---|
| 1.1 | The start of `snapshot derive`; its submission. An empty command takes 0.5 |
| 0.2 to 0.4 | The derivation's job |
| 0.8 to 1.3 | The index, which hides the end of `derive` and the start of `sssp` |
| 2.3 to 2.6 | The run, of which 0.15 to open, confirm and commit it |
| 1.6 | `export`; see [the relays](read-relays.md) |

At 20 a minute, the leader's profile had 1.5 core-seconds per what-if. Most of that grows with the nodes or the parts, so 400 machines would need about all of its two cores.

**Method.** That profile, and the logged calls of [20 local nodes with the full size's part counts](read-relays.md). The gains are counts or local times. **None was timed alone on separate machines.**

## Placements and nodes

A placement table went as JSON with each artifact, and a move that only returned an exception to its group gave it a new version. On those machines, such moves followed most runs.
Tables are now packed, named by a digest without their version, and cached by each process, and a caller lists the digests that it has.

| Bytes, for 25,000 parts on 20 nodes | Before | After |
|---|---|---|
| One artifact, for a survey or a submission | 529,681 | 574; 67,144 with a new table |
| The four of an export's plan | 2,118,224 | 2,181 |
| The call that starts a small derivation | 289,940 | 49,420 |
| The list of nodes | 6,372 | 936 |

As JSON, 400 nodes are about 128 KB. That exceeds a control message, and after each change of a node's speed, every node that served a read had the leader encode them again.
The three pieces of an assignment are now fetched at once. The index's summary comes with a run's plan: all nodes read it from one replica node as they started.

## The leader

| Change | The cost that it addresses |
|---|---|
| Only a stage of all nodes, or of over 128 parts, raises the timeout scale as a build | Any what-if raised it from 2 to 8 at 400 machines, for 6 s beyond its index. Every hedge and takeover of the run and of the table was four times as late. A commit could wait 16 s for a silent node, against 4 s now |
| The coordinator pauses four times as long as its latest pass | 1.42 core-seconds for 13 what-ifs on 100 machines. It read all reports for each answer |
| Planning checks groups in a loop, and parts only if a group has no intact node | 0.38 core-seconds, under the scheduler's lock. With a node down it visited every part |
| A shared part on sound nodes is confirmed without allocations | 0.25 core-seconds |
| A commit sends its probes itself, and checks one node per answer | Up to 40 ms for the next tick at 400 nodes, and all nodes per answer |
| Above 64 nodes, probes announce a stage's commit | A call per node, ahead of the answer to the client |
| At most 50 nodes a second hear of new tombstones | Each derivation releases its upload, and all nodes then listed the tombstones at once, while the index was being planned |

Copies are confirmed by the same rules as before. The price is that 400 nodes now get 500 probes a second during what-ifs, as they do when idle, instead of 125.
They free a stage's values up to 0.8 s later, and deleted blobs up to 8 s later.

## The clients

| Change | Its own gain |
|---|---|
| A change of at most 32 KiB goes to the node of the submission. A node that loads leave out passes such a chunk on | No status of the cluster, which counts all parts and may wait 2 s, and no second connection |
| Its upload uses a platform thread | The JVM's exit no longer waits 0.3 s |
| The command line connects, and prepares its JSON types, while it parses its arguments | The TLS handshake of 0.1 s runs beside the parser; `export` and `job show` below have only this change |
| Linking picocli's classes and parsing the annotations on two more threads | At most 0.03 s, within the noise; not kept |

Medians of 15 alternating runs against five nodes with TLS on `transport-16`, on four cores of a busy host.

| Seconds | Before | After |
|---|---|---|
| `snapshot derive` of one edge | 0.94 | 0.59 |
| `export` of 500 by 500 | 0.60 | 0.56 |
| `job show` | 0.36 | 0.33 |

Through Python, a whole what-if on that graph takes 0.55 to 0.7 s, of which 0.2 s are outside its jobs.

## On 100 machines

Commit b4b94861 has the relays, the placements and nodes, the timeouts, the tombstones and the small uploads, beside changes to the run. One cluster each, on other machines, so the differences are not those of single changes.

| Seconds | 6062fe0d | b4b94861 |
|---|---|---|
| From the start of `derive` to its submission | 0.85 to 1.1 | 0.7 to 1.0 |
| `derive` | 1.6 to 1.8 | 1.1 to 1.9; median 1.3 |
| `export` | 1.4 to 1.8 | 1.2 to 1.8 |

Through the Java client, without the starts of a JVM, the derivation took a median of 0.55 s, the index 1.0 and the table 0.4.

## What stands in the way

A share of 1.5 s is out of reach through the command line. Two starts of its JVM are on the critical path, at 0.5 s each, half of it in picocli ([tried before](client.md)). The index contracts one cell and
then its group on two cores, for 0.7 s or more, and [no repair of a hierarchy has paid off](open-groups.md). Python and HTTP have no such starts.
Contracting the cell's pieces on several machines would gain an estimated 0.3 s, and was not built.

Each of the three commits still probes every node that has a shared part, since that is what confirms them. A run also starts, polls and confirms all nodes, at about 0.4 ms of the leader's time per call.
A tree for those calls was not built: a direct call is what tells the leader at once that a node has died.
