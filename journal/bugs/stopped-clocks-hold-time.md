# The clocks of stopped machines held and caused a wrong cluster time

**Found by** the independent tester of the operator's tools.

**Symptom.** A snapshot was dated 400 days back, and `prune --older-than 30d` later deleted it.

1. Three of five clocks were wrong, and two of these machines had stopped 30 s before the load.
2. Pairs of machines with wrong clocks joined five correct ones and stopped again. The fifth pair moved the time.

The [bounds of an age](minority-sets-cluster-time.md#the-deletion) prevent both deletions (`ClusterClockTest.boundsTheTrueTimeOnceAWrongMajorityHasStopped`), but the dates stayed wrong.

**Cause.** `ClusterClock` keeps a sample for 10 minutes. In case 1 it counts because it agrees with the cluster time. In case 2 every sample since the first refused jump supported that jump.

**Fix of case 2.** A sample that is older than the probe timeout supports no jump. Test: `ClusterClockTest.ignoresMachinesThatHaveStoppedSinceARefusedJump`.

**Cost.** The time does not follow a majority's jump while part of that majority is silent.

**Open: the dates of case 1** (`correctsTheTimeOnceAWrongMajorityHasStopped`). Dropping silent samples that agree was rejected by reasoning: a leader that is cut off from two correct machines has the same readings,
and would follow two wrong clocks of five. That needs fewer faults than case 1, which starts with a wrong majority.

**Superseded.** The cluster time and its tests [have been deleted](wrong-clocks-prune-new-data.md).
