# A minority of the running machines could set the cluster time

**Found by** the independent tester of the [cluster time](leader-clock-prunes-new-data.md).

**Symptom.** On five machines, a job was dated 400 days back, and `prune --older-than 30d` deleted it once all clocks were correct.

1. Two machines with wrong clocks stopped. Then one of the other three got a wrong clock.
2. Two machines had wrong clocks, and the leader and another correct machine were cut off.

**Cause.** In case 1, `ClusterClock` counted a stopped machine's sample for 10 minutes. In case 2, a new leader has only the samples of the machines that it reaches, and the inherited time only breaks a tie.

**Fix of case 1.** If the median jumps by over 2 s, it is computed again without the samples that disagree with the cluster time and precede the jump by over 1 s. A running machine counts again with its next heartbeat.
Old samples that agree still count: with a shorter lifetime for all, a leader that loses two correct machines would follow two wrong ones. On real processes, case 1 lost the job before the fix and kept it afterwards.

**Tests.** `ClusterClockTest.ignoresTheWrongClocksOfStoppedMachines` and `followsAMajorityWhoseSamplesArriveSlowly`. Both fail without the fix.

**Cost.** Where heartbeats are over 1 s apart, the time can follow a majority's jump one heartbeat later.

## The deletion

The time itself cannot be chosen correctly (see below), but `prune` needs only a lower bound of an age.

**Fix.** `ClusterClock.readBounds` gives the range of the true time. Of the machines that have answered within the probe timeout and since any clock last changed, fewer than half of all registered machines are wrong, which bounds it by two of their sorted clocks.
If all of them can be wrong, the range covers every sample and the last confirmed or inherited time. A log entry whose time may be over 2 s too early carries the error, and the catalog keeps these periods (`UncertainPeriodTable`).
`prune` measures from an object's latest possible date, at most the next certain one, to the earliest possible present. Dates, expiries and the replay of existing entries are unchanged.

**Rejected by reasoning.** Dates that never decrease in log order: after an idle month, a new job still gets an old date, and one date in the future pins all later ones.
Refusing `prune` while the time is unconfirmed: the job is deleted after the correction. Dating by the latest clock: one clock that is ahead would expire idempotency keys.

**Tests.** `LeaderTimeTest.boundsAgesUnderALeaderThatReachesMostlyWrongClocks`, `ClusterClockTest.boundsTheTrueTime*`, `UncertainPeriodTest`, `PrunePlannerTest`.
On five processes, two clocks were set 400 days off, and the leader and another correct machine were paused. Before the fix, `prune --older-than 30d` selected new snapshots in both directions.
After it, only the snapshot that was 60 days old went, and the others 31 days later.
A first version without the probe timeout still lost a snapshot on real processes: a third clock went wrong just before two wrong machines were paused, and their samples confirmed the time for 10 minutes.

**Cost.** Entries and the catalog's snapshot have an optional field, which is written only while clocks disagree and which earlier releases refuse. With two of five machines down and one clock behind, `prune` goes by that clock.
An object that is created while a clock is ahead and the time is unconfirmed, as just after an election, ages from the next certain commit.

A leader that reaches only wrong clocks has [its own entry](leader-reaches-only-wrong-clocks.md).

## The time

**Open: the rest of case 1.** A machine that answered in the second before the jump counts as running (`ignoresTheWrongClocksOfMachinesThatHaveJustStopped`). Waiting for new samples would delay every correction, also that of the deadline time after a leader's clocks were suspended.
By the code, a third clock that drifts in steps below 2 s is not checked either.

**Open: case 2** (`keepsTheInheritedTimeWhileCorrectClocksAreUnreachable`). The new leader has the same readings if the inherited time is wrong and two of three wrong machines have been stopped.
Keeping the inherited time would there let one wrong clock of three hold it indefinitely, with the same loss. That change was therefore rejected without being implemented.

**Superseded.** The cluster time and its tests [have been deleted](wrong-clocks-prune-new-data.md).
