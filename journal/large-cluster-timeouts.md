# Finishing a load on 400 machines

## Problem

`transport-29` loaded on 100 machines in one attempt. `transport-31` on 400 machines, with the same share per machine,
never finished. A load is one step of about 200 s, and any failed link restarts it. The machines' network is an overlay
that sets up a link to a peer on first use, and that stalls when many machines do so at once.

| Try | Change | Outcome |
|---|---|---|
| 1 | None (5cb46f4) | Over a dozen attempts in 7 minutes, none beyond 20%: `no response for 4000 ms`, mostly on a different link each time |
| 2 | All timeouts times 8 | Five attempts in 7 minutes, none beyond 20%. Four ended with the socket library's own 30 s connect timeout, one with a machine that was removed by hand |
| 3 | Timeouts from the machine count; no separate connect timeout; at most √n direct peers per node | Two attempts, both failed at 95% in a replica write |
| 4 | At most 16 replica partners per writer | One attempt, 211 s. No later job needed a second attempt without a fault |

The tries are cumulative, so the gain of the longer timeouts without the two bounds is known (none, try 2), but not the
gain of the bounds without the longer timeouts.

## Wrong guesses

- *The timeouts are merely too short.* Links stayed silent for over 30 s. Longer timeouts made each failure slower.
- *A few machines are faulty.* The silent machines differed between attempts, and removing one changed nothing. What
  repeated was the stage: each failure followed a moment at which every node contacted many new peers.
- *The grid already bounds connections.* A pair left the grid after 256 to 512 KB, and a load sends 4 MB to every pair, so
  all 160,000 pairs connected. The leader had 1,225 sockets. The bound had only been tested with little data per pair.
- *Only the exchange connects to many peers.* Each node writes about 65 parts, whose other two copies went to nodes chosen
  by hash: over a hundred new peers.

## Design

| Rule | Above | Cost |
|---|---|---|
| A node has at most √n direct peers per step; the rest is relayed | 256 nodes | Bulk bytes cross the network twice. The load took 20 core-µs per edge, against 15 on 100 machines |
| A writer's copies go to 16 partners at fixed strides | 256 nodes | A lost machine's work and repair fall on about 30 nodes, not on all. The run after losing two had an imbalance of 1.12, against 1.05 |
| Timeouts times machines / 50 during a build, and machines / 200 otherwise | 75 and 300 machines | At 400 machines a silent machine is noticed after 32 s in a build and 8 s in a query |
| A failed link excludes both ends | 50 machines | One healthy machine idles. In try 2 the reporter was the faulty end, and failed the next attempt too |

256 lies between the sizes that worked and failed; nothing in between was run.

## Not done

A load still has no checkpoint, so it needs 200 s without a fault. That is likely on 400 machines and not on 4,000 that
fail as often as these did. Committing the numbered edges and the cell plan as steps of their own would bound the loss.
