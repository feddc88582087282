# A restarted node reported its own time as the leader's

**Found by** the independent tester of the [attempt deadlines](effect-after-unavailable.md).

**Symptom.** A follower whose clock was 120 s ahead restarted while cut off, received a deletion and was paused. The job was deleted after the call had ended with `UNAVAILABLE`.

**Cause.** Before the first probe, `leader_time_millis` was the local time. A deadline is safe only if that value is a lower bound of the leader's time.

**Fix.** Until its first probe, a node reports its local time minus 30 years. The leader refuses such an attempt as expired, and the client repeats it with a new deadline.

**Rejected.** Without the field, clients send no deadline. A constant would never let a rebuild expire, and the uptime differs between nodes behind a load balancer.

**Test.** `LeaderTimeTest.allowsForClockSkewUntilTheFirstProbe`.

**Cost.** A change sent to a node that has never been ready takes another attempt. Such a node checks a rebuild's deadline against its own estimate, so
it does not enforce one that was computed from a probed node's health response. The clients send both requests to one address.

**Superseded.** The cluster time and its tests [have been deleted](wrong-clocks-prune-new-data.md).
