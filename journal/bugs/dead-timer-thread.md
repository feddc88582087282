# A node could stay up without its timers or Raft threads

**Found by** an independent tester, in the logs of nodes with an [exhausted heap](assignment-cache.md).

**Symptom.** `ForkJoinPool.commonPool-delayScheduler` and threads of Ratis ended with `OutOfMemoryError`. A node that stayed up without them was not observed.

**Cause.** The JDK never restarts a delay scheduler, so no `orTimeout` or `completeOnTimeout` would fire again. `EssentialThreads` knew only the project's own threads.

**Fix.** The node also exits if an `OutOfMemoryError` ends a delay scheduler, the unblocker of virtual threads or a thread of the Raft group.

**Test.** `EssentialThreadsTest`, with threads that are named like those of a running node.

**Cost.** The node also exits for a Ratis thread that Ratis might have replaced.
