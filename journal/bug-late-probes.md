# The leader marked nodes down that answered its other calls

**Found by** the runs on 400 machines, where the leader once marked 53 healthy nodes down.

**Cause.** Only probes counted as signs of life, and a probe can wait behind other traffic on its connection. Whether that explains the 53 is unknown: those runs were not repeated.

**Fix.** Any response keeps a live node up, for at most three probe timeouts after its last answered probe. After four, a node without probes aborts its steps, so it must be down by then.

**Tests.** `LeaderViewTest.keepsAVoterUpThatAnswersOnlyOtherCallsForOneTimeout`, and `FailureDetectorTest`.

**Cost.** A node that answers everything but probes is down after 12 s instead of 4.

**Still open.** A longer delay, or a leader that receives nothing from a node, still marks it down. `keepsAHealthyNodeUpWhileTheLeadersProbesAreQueued` is expected to fail.
