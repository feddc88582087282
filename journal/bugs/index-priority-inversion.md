# A job of high priority waited for an index build of low priority

**Found by** an independent check of the promises under faults.

**Symptom.** The job was `queued` for 285 s, behind loads of low priority.

**Cause.** The awaited build kept its own priority.

**Fix.** Each stage of a build takes the highest priority of the jobs that wait for it: for its turn, its slot, its memory and the nodes' threads.

**Test.** `JobProgressTest.runsAnUrgentJobBeforeAnUnrelatedLoadOfLowPriority`.

**Cost.** None. A stage that is already running keeps its priority, since a restart would lose its work.
