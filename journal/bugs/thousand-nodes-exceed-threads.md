# A thousand nodes exceeded the host's 32,768 threads

**Found by** `node-scaling` with 1,000 nodes ([the runs](../thousand-nodes.md)).

**Cause.** Four periodic tasks and the timer of hedged calls each kept a thread. Calls, disk probes and the audit log each kept idle threads of their own pool, and a prefix sum and two caches started a worker of the common pool.

**Fix.** Calls, disk probes and periodic work share `SharedThreads.POOL`; between its runs a task waits on a virtual thread. Hedged calls use the JDK's timer, and the other pools release idle threads sooner.

**Measured** with `node-scaling`, 36 nodes of 64 MiB on three cores, `transport-17`, one run each. The mean over the 31 nodes without a vote was sampled every 0.2 s.

| Threads per node | Before | After |
|---|---|---|
| Median over the run | 29.9 | 26.5 |
| Peak | 36.6 | 29.4 |

Eleven of them are the JVM's. A run of 1,000 nodes has not been repeated.

**Test.** `SharedThreadsTest`. `NodeScalingCommandTest` bounds the idle threads.

**Cost.** Periodic disk work and the steps of a hedge's timer now need a carrier, so they can be 2 s late while all carriers are occupied.
