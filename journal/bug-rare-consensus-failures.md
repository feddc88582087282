# Three failures that were each seen once

The consensus fault test and the independent check found them. `RandomFaultTest` ran 42 more seeds (500 to 505 and 600 to 635) on an overloaded host, and all passed.

| Failure | Attempt | State |
|---|---|---|
| A leader's request semaphore goes negative, and its Raft server closes | It recurred in seed 606: `available = -2 < 0` in Ratis's `PendingRequests`. Closing that semaphore subtracts its limit, so a request that is applied while the leader steps down fails the check in `release`. The voter rejoined, and no acknowledged command was lost | Open, in Ratis. `RequestSemaphoreTest` shows the cause |
| A change of voters stays pending | No seed failed for it | Not reproduced. The leader steps down after a timeout |
| A connection of a node with 112 MiB closes without a cause | None with that heap | Cause unknown |
