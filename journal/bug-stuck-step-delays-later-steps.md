# A stuck step delayed every later collective stage by 3 s

**Found by** the independent tester of scale.

**Symptom.** After a load had been restarted without a node whose import directory hung, a tree took 4.2 s instead of 1.4 s, until the directory recovered.

**Cause.** The aborted step could not end, and `StepHost` waited 3 s for it before every later step. It also stayed registered with the `PriorityGate`, which slows jobs of a lower priority.

**Fix.** An aborted step that has outlasted one such wait is not awaited again. A step leaves the `PriorityGate` when it fails or is aborted.

**Test.** `StepHostTest.waitsOnlyOnceForAnAbortedStepThatIsStuck` and `StepExecutionTest.notifiesOfAnAbortBeforeItsWorkerEnds`.

**Cost.** None.

**Open.** Each step finds the stuck machine anew, so each further server-side load takes 60 s longer: `UnreliableNodesTest.leavesANodeWithAStuckWorkerOutOfTheNextJob`.
No fix was tried. Excluding the machine from all jobs would take its memory from those that never read the directory. The stuck step also keeps its share of the node's memory, which its thread may still reference.
