# Room for repair

## The problem

Admission accepted any job that fit into the free space. On 40 machines, 15 depot results and the loss of two machines filled 34 of 38 disks, and 1,742 parts stayed
under-replicated. On seven disks of 128 MiB, 17 accepted searches left five disks at their last 64 MiB; three minutes after two losses the copies were not restored.

## The rule

Repair is greedy: it puts a group on any machine that lacks it and has room. It gets stuck only if all survivors but the group's two holders are full. With D bytes per copy,
that is impossible if

- one of those machines can hold all of D, which is so if the fifth largest can; or
- their capacities, less one group each, and what the two holders store now add up to 3 D.

`RepairCapacity` takes the worst choice of lost machines and holders for each, and the larger result. The worst pair is not the fullest one: a large empty disk is a greater loss than a
small full one. The proof uses nothing about the order of repair or its choice of targets, so it survives changes of the planner.

| Option, compared by reasoning | Verdict |
|---|---|
| Free space of all disks ≥ the bytes of the two fullest | Wrong: it counts the free space of the lost machines, and of those that already hold a group |
| A fixed share, such as two thirds | Wrong for five machines (60% at best), wasteful for 40 (95%), and blind to unequal disks |
| Run the planner for every pair of machines | Exact for one planner, but half a million plans for 1,000 machines, and it must guess where future results go |
| The bound of an optimal repair, (n − 2) / n | 71% instead of 60% on seven machines, and 95.0% instead of 94.7% on 40. The greedy planner does not reach it for certain |
| Also keep the zones apart after any loss | With three zones of three machines, one machine would have to hold a whole copy: 33%. Repair already falls back to a shared zone, which keeps the promise about machines |

## Counting capacity, not free space

The first design subtracted estimates from the free bytes. That counts a running stage and a running repair twice, and misses a stage that commits between two heartbeats.
A node now reports its blobs' bytes with its free bytes. Their sum does not change when a blob is written or deleted, and the catalog gives D exactly. So lost copies need no
separate account, and a deletion makes room at its commit.

- **An accepted job** is checked without a further loss while it stays within its estimate. Otherwise the loss that the room was kept for would fail it.
- **Beyond its estimate** it is checked against the whole rule, from the bytes that the nodes report for the open stage, and again at the commit.
- **A full disk counts as lost if that allows more.** Otherwise one disk that another program has filled stops a cluster of five, which runs with that machine switched off.
  Always counting it as lost was wrong: ten graphs of one cell filled one of nine disks, and the capacity dropped from 100 to 78 MiB although that disk still had its copies.
- **Shared file systems** are recognized by the address's host and the device number. The kernel's boot id was rejected, since clones of a running virtual machine share it.
- **The planner's group sizes are estimates**, and a manifest counts as much as a cell. So it ignores them for a node that can hold everything, and the rule doubles the largest.

## Testing

`RepairCapacityTest` fills random clusters to their capacity, and repairs every loss, fullest disk first and emptiest first. It found a wrong guess in 10 of 1,500 clusters: a machine
with two disks cannot hold as much as their sum, since a group is not split. With a tenth more data, 154 of 300 clusters fail.

`RoomForRepairTest` is the case above: 7 searches are accepted instead of 17, and the copies return. Its graph is one cell, so a group is nearly all data, and the capacity is one disk.
A single run on nine disks in three zones, filled by ten concurrent clients on ten snapshots, restored its copies too. In it, a load of a compressed file was stopped during a stage for exceeding its estimate.

## Derivations

A derivation reserved two cells for every two bytes of input, which is the whole base and index for a few hundred bytes: 20 GB for what-ifs whose median stored 78 MB per copy.
Only reading the change tells which cells it touches. The estimate is now that of a local change, 4% of 256 cells for 20 rows and 11% for 5,000, because a wrong one no longer endangers repair.
The cost: on a nearly full cluster, a small change that is scattered over all cells is accepted and then fails.

## Not done

[A first search](bugs/accepted-then-no-disk.md) can still be accepted and then fail, now without taking the room for repair. A margin of eight times the typical size would cover the known shapes,
but would refuse jobs that fit and still bound nothing. Spill files and checkpoints are not reserved, and a checkpoint that exceeds the estimate can fail a load on a nearly full cluster.
