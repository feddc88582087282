# The catalog: fencing, tombstones and placements

## Problem
The catalog decides what exists. It must let only one attempt at a step commit, tell nodes what they may delete
without ever naming live data, and stay small although a depot run writes one part per cell and wave.

## Tombstones
Options considered:

1. Implicit: an id below the next id that is neither live nor an open intent is dead. No state at all. Rejected:
   a catalog that lost its last entries (more than two stale voters) would allocate those ids again, abort them, and
   so delete the only copies of data that an operator could still have recovered.
2. A list of tombstones that each node acknowledges. It grows while any node is down, and a node with an old disk
   has acknowledged tombstones that its disk has not seen.
3. Chosen: explicit tombstones stored as id ranges, with ids starting at `term * 10^9`. Dead ids are mostly
   consecutive, so there are at most as many ranges as live artifacts plus terms. A node sends the artifact ids that
   it holds and deletes those that come back. That needs no acknowledgment, and it works for any age of disk.

## Placements
A result part is stored beside its cell, so its three node ids usually repeat those of the snapshot. The log holds the
bit-packed sizes and only the exceptions. For 8,000 parts with sizes below 30,000 bytes that is under 2 bytes per part
(`CatalogTest`), before the Base64 of the JSON entry. The log therefore still grows with cells times waves, by the
sizes alone. In memory the decoded parts share the snapshot's id arrays, but each is still an object; at 8,000 cells
and 30 waves that is 240,000 objects per job on every voter, which is the next thing to compact.

A difference is only valid against the base that it was made from, and a repair can move the base between encoding and
applying. A lock in the leader does not cover a commit that timed out and is applied later, so the entry carries the
base's version and the state machine refuses a mismatch.

## Retried deletions
Deleting by (name, artifact id) and treating "already gone" as success needs no state, but lets two concurrent
deletes both succeed, which is not linearizable. Each call instead carries a request id, and the catalog remembers
the outcome for 7 days. Refusals are remembered too: otherwise a delayed first try of a call that had already returned
`NOT_FOUND` could delete a snapshot loaded afterwards.

## Determinism
`CatalogTest` applies every command twice, to the running catalog and to one restored from its snapshot, and compares
the responses and the next snapshots byte for byte.
