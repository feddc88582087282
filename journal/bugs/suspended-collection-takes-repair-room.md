# Deleted data took the room for repair while garbage collection was suspended

**Found by** reading the [capacity rule](../room-for-repair.md) beside the handling of a lost commit. Only a unit test has reproduced it.

**Symptom.** Seven disks of 100 GiB that each kept 30 GiB of deleted results still reported their whole capacity as headroom. A nightly run that prunes would so fill them completely.

**Cause.** The rule counts every stored blob as capacity, and only the catalog's artifacts as data. That assumes that a deleted artifact's blobs go within seconds. After a lost commit they stay
until `cluster resume`, while jobs continue.

**Fix.** During the suspension, the data is at least what the disks store outside open stages, and a refusal names `cluster resume`. Doing so always was rejected: every deletion would make room
only after its collection and a heartbeat, and the surplus copies of a returning node would refuse jobs.

A refusal also says when nodes are down. It had advised only deleting results, even during a restart of one node, after which the job fits.

**Tests.** `DiskBudgetTest`; two of its tests fail without the fix.
