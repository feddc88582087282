# A new cluster could stay without a leader

**Found by** the developer of voter recovery: on a host with a load average of 240, two consensus tests timed out while they formed their cluster.

**Symptom.** Joining nodes logged `is no longer a voter`, and then `recovery needs the logs of 3 of the voters` repeated.

**Cause.** A sole voter adds four members at once, after a bootstrap or a rebuild. A member that had caught up, and then heard nothing for a leader timeout, saw a committed configuration without itself and deleted its log.
The leader then wrote the joint configuration, whose members were gone.

**Fix.** A member that has not become a voter yet does not take a configuration of one voter as proof of its removal.

**Test.** `ClusterFormationTest`.

**Cost.** With a fault tolerance of 0, the member of an abandoned change stays idle until its node restarts or joins again.

**Also changed.** On that host `VoterRedundancyTest` saw a damaged voter get its new log in a recovery, which keeps the member id. It now compares the id and the generation.
