# Task stages

## Problem
Every step was one collective run. One lost machine repeated all of it, a paused one first cost the 4 s of failure detection,
and a lost leader repeated it after the election. On 400 machines, two losses turned an 11 s depot run into 36 s.

## Options for the control plane
| Option | Why not, or why |
|---|---|
| A queue on the leader | 8,192 tasks of 0.1 to 0.2 s need about 10,000 calls per second, and an election stops everything. Not built |
| The leader reassigns stragglers | It needs a heartbeat from each of 1,000 nodes every 100 ms to notice a pause in time. Not built |
| Candidates watch each other; the leader only collects reports | Built. A node watches the 16 or so nodes with which it shares placement groups |

The candidates need no agreement. A task that two of them run writes equal parts, and a task that none runs is found by the leader, whose
only remedy is a new generation. That one rule replaced a planned message for assigning single tasks.

The first design had the leader direct copies of the parts that lost a holder. Instead, a holder now writes its copy again as if a task had produced it.
That sends up to three copies instead of one, but it reuses the hedged write, checks the content against the surviving copies,
and recovers the totals of a lost writer from the part.

Totals do not travel with each task: 8,192 tasks with 16 KB each would be 130 MB for the leader. Each writer adds those of the parts
that the leader names in its confirmation, so a duplicate is counted once and the leader gets one sum per node.

## Measurements
Seven nodes of one thread on a shared host with a load average of 30 to 55, `transport-22`, 500 sources. The depot run took 0.35 to 0.8 s.
The times are only a guide to which timeouts are on the critical path.

| Fault | First version, s more | Cause and change |
|---|---|---|
| A worker is killed | 0.06, 0.10 | |
| A worker is paused | 0.5, 1.7 | A node queried its peers only once its queue was empty. A node that waited for the paused one's rows therefore paid both timeouts in turn. Nodes now query throughout the stage |
| The leader is killed | 2.3 | The election took 1.7 s. Voters now elect at once when the leader's port refuses connections |
| The leader is paused | 0.9, 1.5 | The new leader waited 1 s for the silent node; it now waits 0.25 s |

Opening a stage took 12 to 25 ms, confirming it 2 to 12 ms, and the manifest and the commit 15 to 25 ms.

A wrong guess: a timeout that fired much too late was taken as a pause of the caller and ignored. The timeout also
shrank once a node had finished its first task, so real timeouts looked late, and the takeover came after 1.4 s. Silence is now measured on a clock that stops
while the process is paused, and a late answer returns the tasks that have not started, which makes a false suspicion cheap.

With these changes, on eight nodes of four threads on one 32-core AMD EPYC host, the depot run on `transport-25` took 1.1 to 1.6 s. Each fault came after 20 to 70% of
that time, the client was connected to another node, and every summary was equal. Three clusters gave:

| Fault | s more |
|---|---|
| A worker is killed | 0.29, 0.10, 0.13 |
| A worker is paused | 0.47, 0.94, 0.92, 1.00, 0.22, 0.98 |
| The leader is killed | 0.22, 0.18, 0.27 |
| The leader is paused | 1.47, 1.55, 0.96 |

A client that is connected to the paused node waits up to 3 s for its own probe. Confirming and committing took 21 to 32 ms together.

## The executor
Queues share the threads by stride scheduling on measured time, because a cell's contraction takes a thousand times as long as a read.
That alone would make a read or a high-priority run wait 1.5 s for a thread. Running the short task inside the long one's thread would
share thread-local buffers, and releasing the thread could deadlock on memory. A long task therefore lends its processor to a second thread,
and only for tasks whose memory is free at once.
