# One slow machine in a refresh

**Problem.** At [full size](where-the-time-goes.md) a derivation took 37 s for 7 s of processor time, and a first depot run ended with 3 to 4 s in which one machine sent and 39 waited.
That machine had lost up to half of its processor time to its host. One in 40 was like that at any time, so a cluster of 100 always has one.

**Question for separate machines.** What does each of the three changes below gain by itself, with and without a slow machine? On loopback a remote page costs no round trip, and sending costs a slow node nothing.
Ten machines with `transport-29` have the full size's share per machine.

Ten machines could not hold it beside the room for repair, so the run had 14, of 8 cores each. One build had a switch for each change, and the variants took turns on one loaded graph.
The slow machine's node was confined to 3 of its cores for the derivations, and to 2 for the depot runs. Other machines lost time to their hosts now and then, as before.

## The derivation

| Seconds, 90% of 2.1 billion weights | No machine confined | One confined |
|---|---|---|
| A lookup in the edge directory, then its rows, then the next lookup | 14.3, 14.7, 9.7 | 11.4, 15.3, 11.8 |
| **Lookups run up to 2 million rows ahead** | 9.8, 8.8, 8.7 | 12.4, 13.2, 17.1 |
| **And a node that parsed slowly writes fewer cells** | 11.8, 8.9, 8.4 | 9.5, 8.8, 12.1 |

All wrote the same number of bytes. Looking ahead gains a third unless one machine sets the pace; the routing then sends 290 MB/s per machine, of the 390 that this network can carry.
The second change recovers most of what the slow machine costs. It also found machines that nobody had confined, in five of the seven runs whose log was read.

A node's speed is its rate of parsing, measured seconds earlier in the same stage. About 40% of its remaining work is sending its own rows, so at half speed it keeps a sixth of its cells.
The others go to their other replica nodes, which read them locally.

| Not built | Why |
|---|---|
| A speed per node, kept by the leader, for all stages | Stolen time changed from 11 to 51% within minutes, and a load has no history. [Built later](stolen-time.md) |
| Stealing cells during the writing | The slow node would send 5 MB of rows to save 80 ms and two copies of 1.3 MB |
| Sending a cell's weights without their ids, 2 instead of 6.4 bytes per row | The directory keeps the entries of dropped rows, so it needs a second encoding for when the counts differ. It would save about 1 s on 100 machines |

## The depot run

The trace counted 9,997 to 10,411 arrivals of a cell's rows for 9,282 cells. The first guess was that heartbeats queue behind values, but they have a connection of their own.
The cause was the stealing: **an idle node took a task that was only waiting for its inputs from another idle node**, and fetched the same 2.5 MB from the slow machine again, every 0.3 s.

A task that has moved now stays for 2 s while it waits, unless its owner takes it back. A late answer returns such tasks too, and a node that takes over a silent one's tasks does not ask it for their inputs.

| Seconds, three series | Sent, GB |
|---|---|
| Before: 3.44, 2.61, 3.12; 3.15, 3.15, 3.06; 3.40, 3.24, 3.09 | 1.60 to 1.86 |
| After: 2.71, 2.64, 2.69; 2.97, 2.96, 2.90; 3.05, 2.95, 2.81 | 1.55 to 1.65 |

All totals were equal. The gain is 8% here, where the slow node's tunnel had cores of its own; the three rules were not timed apart.

## Small files

A what-if's depot run writes a small part per cell, and spent half of its time on them. Creating each file once instead of twice saved 10% of 1,000 writes on one disk, and omitting the directory's sync 30%.
Neither was kept: the remedy is fewer parts.
