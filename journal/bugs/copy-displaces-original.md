# A copied data directory displaced its original after an election

**Found by** a developer who read the code.

**Symptom.** A second node with a copy of a running node's directory registered under that node's id.

**Cause.** The leader refused the copy only if the original was live, and a new leader counts no node as live before its first probe.

**Fix.** The registration gets `UNAVAILABLE`, and is retried, until the original has answered, refused or timed out.

**Test.** `LeaderViewTest.refusesACopiedDirectoryUntilANewLeaderHasProbedTheOriginal`.

**Cost.** Just after an election, a node that has moved from an address that stays silent registers up to 4 s later.
