# Busy leaders excluded themselves for a broken link

**Found by** the survey of release 0.3.0 on 400 machines: beside eight requests and no fault, four leaders in 71 s excluded themselves.

**Cause.** The reporter needed a new TLS connection within 300 ms. The control was the leader's echo, over an open connection or, for the leader itself, over none.
A node also counted the time in which its own I/O thread was behind, so a busy reporter missed every peer.

**Fix.** `ConnectionComparison` has the reporter, two references and the leader open new connections to the peer at once. The reporter gets three times as long as the first witness.
If no witness connects, the check is inconclusive, unless the peer confirms that its processors and I/O threads are idle; that still finds a node that accepts no connection.
Waits for the network count at most 30 ms of each delay of the node's own I/O threads. Above 64 nodes, stages plan the leader at 25% of its speed.

**Rejected.** Calling every failed control inconclusive would never find an idle node that accepts no connection. Retiring the witnesses' connections would add handshakes to the busy peer.

**Tests.** `GrayFailureTest.keepsALeaderWhoseIoThreadsAreBusy` and `excludesANodeThatOnlyTheLeaderReaches`, `BusyEndpointTest`, `SlowNodesTest`.

**Cost.** Up to four test connections for each check that does not pass within 100 ms. A busy node that accepts no connection at all [is found later](busy-leader-link-never-named.md).
The 25% is a guess: the leader has not been profiled at 400 nodes.
