# Three failures that were each seen once

The consensus fault test and the independent check found them. `RandomFaultTest` ran 42 more seeds (500 to 505 and 600 to 635) on an overloaded host, and all passed.

| Failure | Attempt | State |
|---|---|---|
| A leader's request semaphore goes negative | It recurred in seed 606: `available = -2 < 0` in Ratis's `PendingRequests` | [Fixed](reply-lost-at-step-down.md) |
| A change of voters stays pending | No seed failed for it | Fixed for a sender that fails; see below |
| A connection of a node with 112 MiB closes without a cause | Not reproduced; see below | Cause unknown |

**The pending change** had [no sender for its new member](../voter-rejoin.md). One error that is injected into that sender gives the same state: the leader lists only its four old followers, and steps down
when the change times out after 10 s. What ended the sender in the original run is unknown. Ratis restarts a failed sender only for a member of the configuration, so `RetryingLogAppender` now restarts that of a new member.
`StagedMemberTest.completesTheChangeAfterTheSenderOfTheNewMemberHasFailed` fails without it. It has no known cost.

**The closed connection** did not recur on eight nodes of 112 MiB with TLS, at a load of about 140 on 32 cores. In 200 s, eight clients ran 39 loads, 39 trees and 158 searches with an export,
on graphs of up to 2^18 vertices. No attempt failed, and no node logged a warning. The original run also had faults and a larger graph.
An exhausted heap at the receiver would fit the symptom: it closes the connection, and `InboundConnection` logs the reason only at the debug level. That level was on, and showed no such close.

**Two more** occurred in one run of the consensus tests, at a load of about 100 on 32 cores. Both are fixed:
[a new cluster without a leader](staged-member-deletes-log.md), and [a second election](unscaled-leader-timeouts.md).
