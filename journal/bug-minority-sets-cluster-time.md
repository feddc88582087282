# A minority of the running machines could set the cluster time

**Found by** the independent tester of the [cluster time](bug-leader-clock-prunes-new-data.md).

**Symptom.** On five machines, a job was dated 400 days back, and `prune --older-than 30d` deleted it once all clocks were correct.

1. Two machines with wrong clocks stopped. Then one of the other three got a wrong clock.
2. Two machines had wrong clocks, and the leader and another correct machine were cut off.

**Cause.** In case 1, `ClusterClock` counted a stopped machine's sample for 10 minutes. In case 2, a new leader has only the samples of the machines that it reaches, and the inherited time only breaks a tie.

**Fix of case 1.** If the median jumps by over 2 s, it is computed again without the samples that disagree with the cluster time and precede the jump by over 1 s. A running machine counts again with its next heartbeat.
Old samples that agree still count: with a shorter lifetime for all, a leader that loses two correct machines would follow two wrong ones. On real processes, case 1 lost the job before the fix and kept it afterwards.

**Tests.** `ClusterClockTest.ignoresTheWrongClocksOfStoppedMachines` and `followsAMajorityWhoseSamplesArriveSlowly`. Both fail without the fix.

**Cost.** Where heartbeats are over 1 s apart, the time can follow a majority's jump one heartbeat later.

**Open: the rest of case 1.** A machine that answered in the second before the jump counts as running (`ignoresTheWrongClocksOfMachinesThatHaveJustStopped`). Waiting for new samples would delay every correction, also that of the deadline time after a leader's clocks were suspended.
By the code, a third clock that drifts in steps below 2 s is not checked either; this was not run.

**Open: case 2** (`keepsTheInheritedTimeWhileCorrectClocksAreUnreachable`). The new leader has the same readings if the inherited time is wrong and two of three wrong machines have been stopped.
Keeping the inherited time would there let one wrong clock of three hold it indefinitely, with the same loss. That change was therefore rejected without being implemented.
