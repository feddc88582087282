# `distance --sum` waited behind other users' exports

**Found by** a model tester who did not write the code.

**Symptom.** Beside three large exports, `distance --sum` timed out after 91 s, and called the cluster unreachable.

**Cause.** It was a task in the one FIFO queue that held all pieces of all downloads. Abandoned reads also kept running.

**Fix.** `distance` and `path` sum along the route of `path`, on the threads of lookups. `RouteExecutor` has a queue per request, and serves them round-robin; every second turn goes to the smallest task. The rounds of routes, and the names of
long lists, have queues apart from tables and lookups. An interrupt cancels a read's tasks, also those that wait on other nodes.

**What failed.** With round-robin alone, an export of 0.3 s took 148 s among 40 requests on four cores, most of which were one large task. With turns for the smallest task it took 193 s in one run on a busier host,
so those showed no gain there. A guess is that a piece of routes waits for its response's memory, of which it reserves 24 MiB whatever its size.

**Tests.** `RouteExecutorTest`, `ScatterGatherTest.cancelsRemoteTaskWhenTheReaderIsInterrupted`. `RouteExportTest` compares the sums with the oracle.

**Cost.** A running piece is not preempted, so a small export waits for the end of others.
