# Nodes took over the tasks of peers that were starting the stage

**Found by** the survey of release 0.3.0 on 400 machines: 4,274 takeovers of healthy nodes, each logged as "has not answered".

**Cause.** `TaskHost` answered a peer's query only after it had fetched and built the stage, so a late start looked like a pause. Each takeover also requested three health checks.
The limit of the allowance for late answers, and the wait for the leader's start, ignored the timeout scale.

**Fix.** A node answers at once that it is absent or starting. It keeps its tasks for 2 s or for the probe timeout, both scaled and with the allowance, or until it is excluded. Such a takeover reports no suspect.
A node that still runs the previous generation counts as absent, and no longer as failed. Both limits follow the scale.

**Tests.** `TaskStageTest.leavesItsTasksToANodeThatIsStartingTheStage`, `ResponseDelaysTest`.

**Cost.** A node that answers but hangs in its start keeps its tasks for 4 s instead of 0.3 to 1 s. Paused, killed and cut-off nodes are taken over as before.

## Machines that pause again and again

**Found by** a run of that fix on 100 machines of two cores: 203 takeovers, 183 of them in the first two runs after a restart. Nine healthy nodes caused all, and the slowest machine alone over half:
it was silent for over 340 ms about eight times in ten seconds, and each time about 20 peers took over its tasks.

**Cause.** The allowance follows the delays that a quarter of the peers have, and halves each second. It learned nothing from a false alarm.

**Fix.** Each peer also has an allowance of its own: four times the longest delay after which it has answered, halved every 30 s, and at most 1 s. A machine that the leader names as slow gets that second at once.

**Test.** `ResponseDelaysTest.allowsOnlyForThePausesAfterWhichAPeerHasAnswered`.

**Cost.** The tasks of a machine that was slow or pausing before it fails are taken over up to 1 s later. Its first pause can still be a false alarm.
