# Three failures that were each seen once

The consensus fault test and the independent check found them. `RandomFaultTest` ran 42 more seeds (500 to 505 and 600 to 635) on an overloaded host, and all passed.

| Failure | Attempt | State |
|---|---|---|
| A leader's request semaphore goes negative | It recurred in seed 606: `available = -2 < 0` in Ratis's `PendingRequests` | [Fixed](bug-reply-lost-at-step-down.md) |
| A change of voters stays pending | No seed failed for it | Not reproduced. The [lost reply](bug-reply-lost-at-step-down.md) could cause it, since a failed change waits for a barrier |
| A connection of a node with 112 MiB closes without a cause | None with that heap | Cause unknown |
