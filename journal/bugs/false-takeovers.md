# Nodes took over the tasks of peers that were starting the stage

**Found by** the survey of release 0.3.0 on 400 machines: 4,274 takeovers of healthy nodes, each logged as "has not answered".

**Cause.** `TaskHost` answered a peer's query only after it had fetched and built the stage, so a late start looked like a pause. Each takeover also requested three health checks.
The limit of the allowance for late answers, and the wait for the leader's start, ignored the timeout scale.

**Fix.** A node answers at once that it is absent or starting. It keeps its tasks for 2 s or for the probe timeout, both scaled and with the allowance, or until it is excluded. Such a takeover reports no suspect.
A node that still runs the previous generation counts as absent, and no longer as failed. Both limits follow the scale.

**Tests.** `TaskStageTest.leavesItsTasksToANodeThatIsStartingTheStage`, `ResponseDelaysTest`.

**Cost.** A node that answers but hangs in its start keeps its tasks for 4 s instead of 0.3 to 1 s. Paused, killed and cut-off nodes are taken over as before.
