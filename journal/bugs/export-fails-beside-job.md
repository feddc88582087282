# An export failed beside a running job

**Found by** an independent tester of memory and scheduling.

**Symptom.** On a node of 144 MiB, `export` exited with 3 and "a node exceeded its memory budget".

**Cause.** An encoder's reservation was cut to what the stage left, and its allocations were not.

**Fix.** A read starts only with all its memory, and waits for the stage without taking a thread. One that still exhausts the heap beside a stage answers `BUSY`.
A first version reserved before it queued the task, which could deadlock with tasks that wait for memory on the executor's threads.

**Test.** `ReadResourcesTest.startsNoEncodingTaskWithoutItsMemory` and `answersBusyIfAReadExhaustsTheHeapBesideAStage`.

**Cost.** On small nodes an export advances only between a job's stages. It gets `BUSY` if one stage holds it up for 8 minutes.
