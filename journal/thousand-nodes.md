# A thousand nodes

## Problem
The cluster had hardly run above 64 nodes. On 64 machines with 384 nodes, the load's first dense superstep opened
147,000 TLS connections, busy nodes missed the 4 s timeout, the leader changed three times, and the load took 20
attempts. Four things grew with the square of the node count: connections, step assignments, the pushed list of
nodes, and the long polls with which every node waited for a load's end.

Unless a machine count is given, figures are from one shared 32-core host at a load average of 50 to 300, one run each.
Only CPU times, counts and memory can be compared.

## Frames: a grid that busy pairs leave
`ExchangeBenchmark 70 1 true`, with 400 records per small superstep and 128 MiB per worker in the bulk one. CPU time of
the whole JVM; the ranges cover four to six trials of the small superstep and two of the bulk one.

| Route | Small dense superstep, CPU ms | Bulk, CPU ns per 8-byte record | Connections per node |
|---|---|---|---|
| Always direct | 296 to 670 | 37 to 39 | 69 |
| Always over the grid | 177 to 282 | 55 to 58 | About 16 |
| **Grid, direct after 256 to 512 KiB** | 183 to 294 | 40 to 44 | 16 plus busy peers |

Relaying costs half as much again for bulk data, and at 400 machines it would also double the bytes on a network that
is the limit. A pair therefore leaves the grid once its traffic repays a handshake. The threshold varies by pair, since
uniform traffic would otherwise start every handshake at the same moment. A change of route can reorder frames, so they
carry sequence numbers. Waiting for the old route to drain would have stalled the sender for a round trip.

A relay holds small frames until the barrier's release, which costs one hop after it and gives one message per
neighbor. Wrong guess: that packing those frames into one bundle per hop would shorten a dense superstep at 1,000 nodes.
It took 1.3 s before and 1.5 s after. An empty superstep, with two messages per node, already costs 2.3 ms of CPU per
node in these cold JVMs, so the cost is probably the wake-ups and not the frames. The bundles stay because they make the
number of writes independent of thread scheduling; no gain has been measured.

The window between two workers was 8 MiB divided by the worker count: 10 KiB at 800 workers, or 5 MB/s at a round trip of
1.8 ms. It now follows the workers' memory, up to 128 KiB, and is four times that in a sparse superstep.

## Assignments
An assignment was an estimated 1.5 to 2 MB of JSON, which the leader sent to every node for every step. Placements are now encoded as
in the log, and the whole is deflated and named by its digest. Nodes fetch what they lack over a tree and keep it, so
later steps send only the job. Sending the calls themselves over the tree was rejected: one call per node is what tells
the leader at once which node has died. The node list is fetched by the few nodes that serve reads.

## Timeouts
A 100 ms garbage collection takes 3 s with 31 busy nodes per core. The first remedy was an option, which nobody who starts
40 nodes on a machine would know to set. The leader now derives the factor from the registered workers and processors.
Ratis fixes its timeouts at the start, so a follower holds back its pre-vote, and the leader's calls refresh the
follower's response time, for the difference. Netty's own TLS handshake timeout of 10 s ignored the factor and is off.

The factor delays the detection of a lost machine, and on 25 machines of 40 nodes the 80 nodes of two lost machines timed
out over 3 s and aborted five attempts. A machine whose nodes all fall silent is now down as a whole after the unscaled
4 s, provided that other machines answer.

Not solved: in one of two runs of 1,000 nodes the leader changed once, during the all-to-all probe, despite an election
timeout of 7 s. The launcher's factor is half of what the leader would derive, which keeps a fail-over near 10 s. In one of
two runs of 250 nodes, while other work held the load average near 300, the index build needed four attempts. Its logs were
not kept, and the second run did not repeat it.

## Memory and threads
| One-thread node with a 64 MiB heap | Start, CPU s | Idle, private MiB | Threads |
|---|---|---|---|
| Before | 3.2 | 70 | 26 |
| A class archive, the quick compiler only, a small young generation | 1.4 | 69 | 23 |
| The archive not relocated | 1.6 | 45 | 22 |

- Wrong guess: that the archive is shared by default. The JVM maps it at a random address and patches every page.
- Wrong guess: that such small nodes need no optimizing compiler. The index's vector code is ten times slower without it.
  On transport-20, the index build and both jobs used 1,280 CPU s with the quick compiler only (200 nodes), 335 s with both
  compilers (100 nodes), and 253 s with the optimizing compiler for the index alone (100 nodes), which was chosen.
- A burst of completions started a thread each, because no pool thread had been scheduled yet. A queue now starts one
  thread at a time.

## Result
1,000 nodes on 50 simulated machines start in 76 and 85 s, with at most 27,000 threads on the host, and use 78 GiB after
both jobs on transport-22. The results equal the oracles', also after the leader's machine and another one were killed.

## At 968adf14: the host's limit of threads

Two runs of `node-scaling` with 1,000 nodes started them in about 90 s and 57 GiB, and then failed in the all-to-all probe. The logs of the second show why: the host allows 32,768 threads, an idle node now has 28 instead of 22,
and the probe and the audit log's repair start more. A node that cannot start an essential thread exits. An idle node of 0.2.0 has 30. The limit was left as it is; 1,000 nodes did run [on 25 machines](separate-machines.md#other-shapes-and-1000-nodes).

## At b9369188: the host's memory

One run of `node-scaling` with `transport-22` and seed 5281, on 32 idle cores and 125 GiB. The nodes started in 88 s, with 24 threads and 57 MiB each, and the host had at most 30,400 threads in samples 10 s apart.
The load took 113 s and two attempts, since the leader changed, and left 88 GiB in use. **The first depot run had not ended after three minutes**, in which the leader changed twice more. The host then had 114 GiB in use,
1 GiB free and a load average above 700. The run was ended, so no answer was checked and no machine killed. What grew was not examined; the compilers of 1,000 first runs are the guess.
