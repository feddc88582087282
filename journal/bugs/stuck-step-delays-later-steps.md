# A stuck step delayed every later collective stage by 3 s

**Found by** the independent tester of scale.

**Symptom.** After a load had been restarted without a node whose import directory hung, a tree took 4.2 s instead of 1.4 s, until the directory recovered.

**Cause.** The aborted step could not end, and `StepHost` waited 3 s for it before every later step. It also stayed registered with the `PriorityGate`, which slows jobs of a lower priority.

**Fix.** An aborted step that has outlasted one such wait is not awaited again. A step leaves the `PriorityGate` when it fails or is aborted.

**Test.** `StepHostTest.waitsOnlyOnceForAnAbortedStepThatIsStuck` and `StepExecutionTest.notifiesOfAnAbortBeforeItsWorkerEnds`.

**Cost.** None.

## Each step found the stuck machine anew

**Symptom.** Each further server-side load took 60 s longer, and left one more stuck worker with its memory.

**Fix.** A node reports the blocked workers of aborted steps too. All steps leave its machine out while it does and for 60 s more, if the others have the machines and the memory.
A new leader learns it from the first heartbeat.

**Test.** `UnreliableNodesTest.leavesANodeWithAStuckWorkerOutOfTheNextJob`.

**Cost.** Jobs that would never read the hung directory also run without that machine.
