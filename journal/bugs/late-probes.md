# The leader marked nodes down that answered its other calls

**Found by** the runs on 400 machines, where the leader once marked 53 healthy nodes down.

**Cause.** Only probes counted as signs of life, and a probe can wait behind other traffic on its connection. Whether that explains the 53 is unknown: those runs were not repeated.

**Fix.** Any response keeps a live node up, for at most three probe timeouts after its last answered probe. After four, a node without probes aborts its steps, so it must be down by then.

**Tests.** `LeaderViewTest.keepsAVoterUpThatAnswersOnlyOtherCallsForOneTimeout`, and `FailureDetectorTest`.

**Cost.** A node that answers everything but probes is down after 12 s instead of 4.

## Longer queues

**Fix.** A probe that is unanswered after a quarter of the timeout is repeated on a connection that no other call uses.

**Tests.** `LeaderViewTest.keepsAHealthyNodeUpWhileTheLeadersProbesAreQueued`, which now lasts five timeouts instead of fifteen, and `NettyEndpointTest.urgentCallOvertakesQueuedCalls`.

**Cost.** One more connection to each late node, until it has been idle for a minute.

**What cannot be fixed.** A node from which nothing arrives on any connection for the timeout looks like one that is cut off, which must be marked down.
