# Leaving out a small node could put two copies in one zone

**Found by** the independent tester of the core, from the code; a unit test confirmed it.

**Cause.** A stage writes its copies to its participants. The [fix for small nodes](small-node.md) kept enough machines among them, but not enough zones.

**Fix.** `WorkerAllocation` also keeps f + 1 zones, if the candidates have them.

**What failed.** The first fix also kept two zones, which placement does not separate. A later tester of the core showed that one node of 128 MiB in a second zone
then made five of 512 MiB refuse a search. Both now use `ReplicaSelector.hasEnoughZones`.

**Tests.** `WorkerAllocationTest.keepsASmallNodeWhoseZoneTheCopiesNeed` and `leavesOutASmallNodeIfZonesAreTooFewToSeparateCopies`.

**Cost.** A zone that has only small nodes limits the memory of every worker.
