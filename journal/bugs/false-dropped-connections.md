# A node closed healthy connections on an overloaded host

**Found by** `ExchangeServiceTest.connectsOnlyGridNeighborsAndBusyPairs`, in 1 of 25 runs.

**Symptom.** A stage failed with "the connection was dropped silently".

**Cause.** A new connection from any peer, and 120 ms without an answer on the old ones, counted as a drop. A pause of either end looks the same.

**Fix.** A silent peer must also answer a connection that was opened after the pings, and every local I/O thread must then read its sockets.

**Test.** `NettyEndpointTest.keepsTheConnectionToAPausedPeerWhenAnotherPeerConnects`.

**Cost.** Up to eight more handshakes, in parallel, before dropped connections are replaced.
