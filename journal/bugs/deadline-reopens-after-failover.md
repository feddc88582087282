# A passed deadline was accepted by the next leader

**Found by** the independent tester of the core.

**Symptom.** A leader whose clock was 60 s ahead was killed. A deletion took effect 18 s after its `Deltaspan-Deadline`.

**Cause.** The deadline came from one leader's wall clock, and was compared with the next one's.

**Fix.** Deadlines have their own clock. It advances with the monotonic clock, and follows the [cluster time](leader-clock-prunes-new-data.md) only forwards. A new leader continues from the highest estimate among the nodes that it surveys.
It is never stored and dates nothing, so it may stay ahead after a correction.

**Tests.** `LeaderTimeTest.keepsADeadlineExpiredUnderALeaderWithAnEarlierClock`, `ClusterClockTest.followsACorrectionBackwardsExceptForDeadlines`.

**Cost.** None beyond the survey.

**Limits.** While the clock is ahead of the cluster time, a fail-over can set it back by the delay of one probe, and a restart of all nodes sets it back to the cluster time.

**Superseded.** The cluster time and its tests [have been deleted](wrong-clocks-prune-new-data.md).
