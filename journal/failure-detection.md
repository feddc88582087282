# Failure detection and routing around faults

## Problem
A killed node must cost milliseconds and a silent one seconds, a busy node must not be declared dead, and a link that
fails between two workers is invisible to the leader.

## The leader probes; nodes do not push heartbeats
With pushed heartbeats a killed node and a paused one are both silence, and after a fail-over each node must find the
new leader before it counts as live. A probe gets a refusal from a killed process, tests both directions, and tells
the node who leads and which attempts may run. In the logs of a 7-process cluster, a new leader had every live node up
within 60 ms of taking over. The pushed variant was not built.

Silence is measured on a clock that advances by at most 250 ms per tick, so a leader that was itself paused sees no
silence. A new leader treats no node as live until it answers, and waits at most 1 s for that before it schedules.

The rules for links and slow nodes below were replaced by [checks of suspects](half-broken-machines.md).

## Links
A step that fails names the peer that it could not reach. The next attempt leaves out a greedy vertex cover of the
reported links, by machine. One report cannot say which end is at fault, so the accused end goes first, and a reporter
that accuses a second peer goes instead.

The first version took only the earliest report of each attempt, to ignore echoes. But an abort carries the accused
peer's address to all members, so an echo could arrive first and name an intact link. Relayed failures are now marked,
and all first-hand reports count.

## Slow nodes
A node is slow when the lower quartile of its last 15 probes exceeds 150 ms and ten times the cluster's median.

Wrong guess: that this covers the leader. With 300 ms added to everything that the leader sent, all probes were slow
alike, the leader stayed in the step, and a 2 s job had not finished after 100 s. The same run also flagged a healthy
node, whose window had filled first. Now the median is taken over upper quartiles, which rise earlier, and when it is
high the nodes time a call to each other; the leader compares itself with that. The same job then took 7.5 s.

Excluded nodes are `up`, so a client uploaded input to them, which no participant could read. The cluster status
therefore names them.

## Measurements
Seven processes of one thread on one host, `transport-18`, SSSP without the index, one run each. The host was shared and
its load average was between 35 and 160 on 32 cores, so only differences of seconds mean anything. Every completed
job's summary equalled that of the fault-free run.

| Fault, 0.1 to 0.3 s after submission | Sources | Fault-free, s | With the fault, s | Attempts |
|---|---|---|---|---|
| Node killed | 100 | 10.8, 12.7 | 11.4 | 2 |
| Leader and another node killed and wiped | 100 | 10.8, 12.7 | 10.9 | 2 |
| Node paused | 100 | 10.8, 12.7 | 16.8 | 2 |
| Leader paused | 100 | 10.8, 12.7 | 12.6 | 2 |
| Leader killed | 8 | 1.2 | 2.7 | 2 |
| One-way cut between two workers | 8 | 2.5 | 6.3 | 2 |
| A node reaches only the leader | 8 | 2.5 | 6.6 | 3 |
| Only the leader reaches a node | 8 | 1.2 | 6.6 | 3 |
| One-way cut from the leader to a node | 8 | 2.5 | 6.0 | 2 |
| A node sends 300 ms late | 8 | 2.5, 1.2 | 7.0, 6.4 | 2 |
| The leader sends 300 ms late | 8 | 1.2 | 7.5 | 2 |

A later run, at a load average of about 25 and with a fault-free time of 0.4 to 0.9 s for 8 sources:

| Fault | With the fault, s |
|---|---|
| Node killed | 0.4 |
| Leader killed; paused; wiped together with another node | 2.1, 2.3; 3.1; 2.3, 2.6 |
| Node paused; one-way cut | 5.1; 5.1 |
| File writes fail on a node; on the leader (`prlimit --fsize`) | 0.6; 3.1 |
| All processes paused for 8 s | 10.0 |
| All killed and restarted, with every blob damaged on two nodes | 5.3 |
| All killed and restarted, with old disks on the leader and another node | 9.2 |

Two runs of 190 s on 5 and 7 processes had five clients loading, computing trees, verifying, cancelling and deleting on a
4,096-vertex graph, while pairs of nodes were killed, wiped, paused or cut off (64 faults). Of 2,498 tree jobs, 344 were cancelled on request and the rest completed with the same summary; the slowest client iteration took
19 s, and at the end the disks held exactly three copies of the one remaining snapshot.

## Other bugs found
- The first voter of a new cluster leads before it has registered. When another node registered first, the voter
  manager took the leader for a dead voter and replaced it. It now waits for the leader's own registration.
- A restarted voter was shown as a voter before its new member id was committed, so a test that took the next machine
  down at that moment exceeded the fault tolerance. The status now omits it until then.
- A live voter that could not write its log was never replaced, which left four voters. A full disk, or 30 s of
  failing to rejoin, now makes a voter unfit.
- The in-memory test network drops messages during a short cut, which TCP does not, and one run paused for a whole call
  timeout. Each try of a call to the leader now has its own timeout, and a step restarts if a live participant neither
  reports it nor answers for 20 s.
- Under random faults a client got `BUSY` from a leader that was stepping down: Ratis reports its closed request queue
  as a full one. The leader now turns that into `UNAVAILABLE`, which is retried.
