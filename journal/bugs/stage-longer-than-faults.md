# A stage that was longer than the time between faults never ended

**Found by** the fault tests' slow loads, and a review of the manual's limits.

**Symptom.** Two machines that crash in turn are within the fault tolerance. Each attempt included the one that had just returned and lost it, until the job failed after 100 attempts.

**Cause.** The planner took every node that was up, whatever it had done to the earlier attempts.

**Fix.** `UnreliableNodes` counts how often each node has returned between the step's failed attempts. Those that did so twice are left out, if the others have the machines and the memory.

**Test.** `UnreliableNodesTest.leavesOutTwoNodesThatRestartInTurn`.

**Cost.** Such a step runs on fewer nodes, and its parts are placed as during an exclusion.

**Open.** If the faults strike all machines, no choice of nodes helps, and `JobProgressTest.completesAStageThatIsLongerThanTheTimeBetweenFaults` is expected to fail.
Not counting these attempts would break the promised bound of 100, and the job would still never end. A fix needs checkpoints inside a tree, a verification, a derivation
and each phase of a load, which was not attempted. They would only lower the limit: faults that come more often than checkpoints stop any job.
