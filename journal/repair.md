# Inventories and repair

[Placement groups](placement-groups.md) later replaced the planning per part. The rules for inventories and deletions
below still hold.

## Problem
The catalog says where copies should be. Old, empty and damaged disks make that untrue, and
`under_replicated_count` must not hide it, also right after a fail-over.

## Who knows what exists
1. Commit each loss to the catalog. Readers would never try a missing copy, but a disk that is swapped back later
   holds copies that the catalog has forgotten, and a new leader must verify everything anyway.
2. Keep every node's full listing in the leader. That is three set entries per part, several times the catalog.
3. Chosen: the leader keeps only the differences, missing and surplus, and rebuilds them in each term.

The leader pulls listings rather than nodes pushing them, because the order matters: it reads the placements first and
asks afterwards. Every copy that those placements name was durable before the listing, so an absent one is lost. With
pushed listings, a commit between the listing and its arrival looks like a loss.

The opposite race is a copy lost between its write and its commit, which no inventory of that time expects. After each
commit the leader therefore compares every participant's process id and loss count with those at the start of the step,
and asks again where they differ.

## Deleting surplus copies
A node that returns after its copies were replaced holds surplus. Deleting it is the only operation besides a tombstone
that destroys data, and three races were found on paper:

| Race | Remedy |
|---|---|
| The deletion is delayed until a later repair has made that copy count again | Copies and deletions carry (term, sequence); a node refuses a deletion older than any request it has seen. A surplus copy is adopted only through a copy request. |
| The node restarts and forgets the highest epoch | The request names the process. |
| A placement change timed out, so its new copy looks like surplus, and it commits after the deletion | The repairer commits an empty change before it does anything else. |

## Targets
Rendezvous hashing would put a result beside its repaired cell without coordination, but gives a wiped node only a
share of what it held, and the imbalance persists. Choosing the node with the fewest stored bytes refills it; results
follow their cell by an explicit preference. The cost: one empty node receives all of a repair, at the speed of its one
link. Neither variant was timed.

## New nodes
A node without any copy of a snapshot receives an equal share, taken from the fullest holders. Moving copies whenever a
node is below its share would never settle after a load, whose random placement is uneven, and each move evicts a cached
cell. If the leader changes during the transfer, the node keeps what it has received by then.

## Stale connections
After a power loss the peers' connections look open, and the first write gets a reset that counted against the restarted
machine. Retrying the replica write would not cover the exchange, which cannot resend. A step instead opens new
connections to every participant whose process has changed since the node's last step.
