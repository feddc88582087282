# Half-broken machines

## Problem

At 68553c8 a node was either up or down, by its probes. One slow disk made every depot run 25 times slower while the
status said `up`. A hung disk stalled each run for two minutes. A leader that reached only two voters replaced the
healthy nodes and failed the job with `DATA_LOST`. When all connections were dropped once, four of seven healthy nodes
were excluded. The target was at most 2 s more for the first run, and 1.5 times the healthy time for later ones.

## Design

Three layers, each slower and surer than the previous one. [The manual](../docs/operations.md#slow-machines) lists the faults.

| Layer | Time | Cost of a false alarm |
|---|---|---|
| A late write or read also goes elsewhere (`HedgedCaller`, `ReplicatedWrite`) | 50 to 300 ms | One more copy, and an exception that the reconciler removes |
| The leader has a suspect measured beside two references (`HealthMonitor`, `HealthAgent`) | 1 to 4 s | 4 MiB and 150 round trips |
| The machine is excluded, and a leader on it hands over | At once after that | A restart of the collective steps, and 30 s without the machine |

A suspicion can therefore be cheap and often wrong, and a verdict must not be. Four choices follow from that.

- **Measure on the suspect, in steps of 5 ms that count at most 12 ms.** A pause of the process then counts as one step.
  Timing from the leader cannot tell a garbage collection from a slow link.
- **Wait in proportion to the work at stake.** A fault must last an eighth of the oldest attempt's age. A fixed delay is
  either too long for a run of 1 s or too short for a load of 200 s.
- **Readmit only after a passed check.** The old exclusions expired, so each expiry cost another slow run.
- **Exclusions travel in the probes, not in the log.** A leader with a hung disk cannot commit, and it is the one that
  most needs to tell its successor. Ratis's transfer of leadership needs no write on the old leader.

The log stream is written by its own thread, because the log file usually shares the frozen disk.

Options that were considered and not built:

| Option | Why not |
|---|---|
| Relay calls through a third node | It hides a cut link from the control plane, but not from the exchange. A handover and hedged calls cover the cases |
| Resume a dropped connection with its unacknowledged messages | Frames are recycled once copied, so every sender would need a second buffer. Failing within a second and restarting is simpler |
| A durable test write every second on every node | It would find a slow disk before the first run, but keeps idle disks busy. A test file without `fsync` finds a hung one |
| Test every link in turn while idle | Too late on 1,000 nodes at any tolerable rate |

## Dropped connections

One silent connection proves nothing: TCP's backoff silences a healthy one for seconds. The rule is local to a node. If
no old connection has received anything for 400 ms, a new one works, and pings on idle old ones stay unanswered, the node
closes them all and tells their peers. On eight machines every node did so 0.6 to 0.8 s after the drop.

## Measurements

Eight virtual machines of 2 cores behind a tunnelled network, `transport-24`, 500 depots, one run after another, each
summary compared with the first. Faults began in the middle of that sequence, and were real: disk and link caps,
`fsfreeze` of the file system that held the data and the log, partitions, and a blackhole route for each established
connection. Each fault was applied once per build, and other machines were often still excluded from the previous fault,
so later runs had six or seven machines. No job failed. Times are in seconds.

| Fault | Collective run, 50cb14e; healthy 1.2 to 1.7 | Task stage, bc278ee9; healthy 1.0 to 1.4 | Task stage, after 72ef4d68; healthy 1.3 to 1.6 |
|---|---|---|---|
| Slow disk, worker | 2.5, then 2.0 to 2.6 | 1.5, then 1.4 to 2.2 | |
| Slow disk, leader | | 2.7, then 1.2 to 1.7 | |
| Hung disk, worker | 3.1, then 1.8 to 2.2 | 4.0, during a readmission | 1.5, then 1.5 to 1.7 |
| Hung disk, leader | 2.9, then 1.3 to 2.2 | | |
| 100 Mbit/s | 4.7, 7.3, 7.2; excluded after 15 s | 3.0, 3.5, 3.4; excluded after 8 s | 2.2 and 2.8, then 1.6 to 2.0 |
| 20 Mbit/s | | | 3.7, then 1.3 to 1.4 |
| 4 Mbit/s | 8.6; `down` | 2.2, then 1.1 to 1.8 and once 4.4; `down` | **6.3**, then 1.5 to 2.1 and once 6.7 |
| The leader reaches two voters | 4.3, then 2.4 to 5.9 | **10.6**, until the links healed | 2.3, then 1.5 to 2.3 |
| All connections dropped | 7.3, see below | 3.6, then 1.1 to 1.4 | 2.1, then 1.4 to 1.8 |
| The leader loses 20% | 2.5 to 9.1; not found | 1.7, 2.7, 1.8, then 1.1 to 1.7 | |
| A worker loses 5% | 1.2 to 1.8; not found | 0.9 to 1.5; not found | 1.3 to 3.0; **not found** within 12 s |
| Two nodes cannot reach each other | | 502 reads: p99 0.14, maximum 0.32 | |

The later collective runs behind a cut leader waited 4 s for vertex resolution, which was not hedged yet. The 7.3 s after
the drop include a second failed attempt; the test's routes matched ports without hosts, and probably hit a new connection.
The run of 6.7 s followed the readmission of another machine, while its copies were returned to it.

Repair copied one blob at a time. For 512 blobs of 4 KiB between two endpoints on a busy host, one thread made 195 to 371
copies per second and 16 threads 1,548 to 2,246, in four alternating runs.

## Wrong guesses

- *The time between the reads of one message shows the link's speed.* It shows the sender's processor just as well. On
  healthy machines it caused 83 checks in 96 s, which delayed the check of the slow one. Removed.
- *A slow test transfer is a slow link.* With cold code and busy workers, 2 MiB took 173 to 266 ms on healthy machines.
  Three were excluded, two of 60 during tables and one of eight during a load, which restarted. The transfer is now repeated and counts
  only while processors are idle. That change was tested on one host only.
- *What holds on eight machines holds on 64.* Under concurrent depot runs there, healthy links stalled for up to a second.
  Dozens of machines were excluded, and five leaders handed over. A link fault must now last 4 or 12 s above 16 machines
  or beside several steps, so the 2 s target for collective steps holds only for one job on a small cluster.
- *Two late round trips are packet loss.* With eight nodes on three shared cores and random pauses, 2 of 125 were late
  against both references. They must now be frequent, or come with retransmissions.
- *5% loss means 5% retransmissions.* The kernel counted 0.15% on the lossy machine and 0.01% on another, and on a busy
  connection most losses are repaired without the 200 ms timeout.
- *A node that answers is making progress.* The former leader told the two nodes that still reached it that their values
  were pending, for as long as it could not fetch the inputs. An excluded node now leaves the running stage.
- *A reference may join a test write that is under way.* It then timed only the rest, and looked fast among disks that
  were all slow. The test for that case found it.
- *Replacing a killed leader needs the election timeout.* Its port refuses connections at once. When a quorum sees that,
  the follower with the longest log stands immediately (`EarlyElection`).

## Not done

- At 4 Mbit/s the check's own calls wait in the link's queue for 3 to 4 s, and the node answers just often enough to
  keep tasks. Peers could distrust it for the rest of the stage after its second timeout.
- A slow link is often named `packet_loss` until the next check, because its full queue drops packets.
