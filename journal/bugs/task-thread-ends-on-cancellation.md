# A cancelled task ended a thread of the task executor

**Found by** a line `thread task-0 failed` in the log of a rerun of the [long source lists](long-source-lists.md).

**Symptom.** The node lost one of its task threads for good. With one thread, its tasks and reads never ran again, although it answered probes.

**Cause.** `TaskExecutor` dropped cancelled tasks once to choose a queue, and again to take its first task. A cancellation in between, as every hedged
call makes, left the queue empty.

**Fix.** The second access drops nothing; a task that is cancelled that late still runs.

**Test.** `TaskExecutorTest.keepsItsThreadWhenATaskIsCancelledAsItStarts`.

**Cost.** None.
