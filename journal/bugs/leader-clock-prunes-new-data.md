# A leader with a wrong clock made `prune` delete new data

**Found by** the independent tester of the core.

**Symptom.** The leader's clock was 400 days behind during a load. `prune --older-than 30d` then deleted the new snapshot and its result. One commit by a leader that was 8 days ahead erased the keys of all deleted jobs.

**Cause.** Log entries and the cutoff of `prune` took the leader's wall clock unchecked.

**Fix.** Both take the cluster time, the median of the machines' wall clocks (`ClusterClock`). Heartbeats carry the clocks, and a new leader surveys them before its first commit (`ClockSynchronizer`).
Samples advance on the leader's monotonic clock, so a jump of its wall clock is outvoted at once. A sample is an interval as long as its round trip, so a delayed answer moves nothing.
Of two medians, the one closer to the previous leader's time wins, or after a full restart the one closer to the latest entry. The log has no other influence, so a far-future entry cannot pin the time. Replay is unchanged.

**Tests.** `LeaderTimeTest.ignoresTheWrongClockOfTheLeader`, `ClusterClockTest`.

**Cost.** Probes and heartbeats have new fields. A term's first commit waits for one round of calls, or for 1 s times the timeout scale if a machine is silent and no majority agrees with the leader.

**Limits.** A single machine has only its own clock. Dates that are already stored stay as they are. Artifact ids, and job ids after a recovery, still start from a local clock; they date nothing.

**Superseded.** The cluster time and its tests [have been deleted](wrong-clocks-prune-new-data.md).
