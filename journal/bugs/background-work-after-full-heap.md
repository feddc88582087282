# Background work stopped silently after an exhausted heap

**Found by** a developer, by reading the code. It was shown with injected errors, not on a real node.

**Symptom.** A node outlives a job that exhausts its heap, but an `OutOfMemoryError` can strike any thread. The node then counted as healthy without that work.

**Cause.**

1. A scheduled executor cancels a task that throws: the check of the credentials, the cleanup of exports, and the probes of a collective stage.
2. A task thread ended if the error struck while it chose a task or reported a failure. Without task threads, a node serves no read.
3. The leader marks a node's listing, deletion or move as running before it starts the thread. If that start failed, the mark stayed, and repair or collection skipped the node for the rest of the term.
4. A failure of the thread that starts and stops the leader's services was only logged.

**Fix.** `PeriodicTask` logs an iteration's failure. A task thread waits and tries again. `TaskGroup` runs the cleanup of a task that cannot start.
A node exits with 3 if an error still ends a task thread, its timer, or the thread of its disk reserve or of its leadership. The loops of repair, collection and scrubbing already continued or ended the node.

**Test.** `NetworkTest`, `TaskGroupTest`, `TaskExecutorTest.keepsItsThreadIfTheHeapIsFullWhileItReportsAFailure` and `EssentialThreadsTest`.

**Cost.** A node exits in some cases in which it ran on with a part of its functions.
