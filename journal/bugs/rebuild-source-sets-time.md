# After a rebuild at new addresses, one wrong clock set the cluster time

**Found by** the independent tester of the operator's tools.

**Symptom.** Five nodes moved to new addresses, and the clock of the rebuild's source was 400 days ahead. A waiting `prune --older-than 30d` deleted new data, and the first commit expired the keys of deleted jobs.
With the [bounds of an age](minority-sets-cluster-time.md#the-deletion), a rerun kept the data, but a deleted job's key still started a new job.

**Cause.** `ClockSynchronizer` surveyed the voters, of which a rebuild leaves one, and the catalog's addresses, which were the old ones.

**Fix.** If most machines do not agree with the leader after that survey, it also calls its seeds and the nodes that recently contacted it. A seed can be an alias, so a clock counts under the machine that its answer names.

**Test.** `LeaderTimeTest.ignoresTheWrongClockOfARebuildsSource`.

**Cost.** Without such a majority, a term's first commit waits up to 1 s longer, times the timeout scale, if one of these addresses is silent.

**Superseded.** The cluster time and its tests [have been deleted](wrong-clocks-prune-new-data.md).
