# A status showed all nodes down after an election

- **Symptom.** Seen once, on a busy host.
- **Cause.** A new leader counts a node as down until its first answer, and a status waited only a second for those. This reproduces the symptom.
- **Fix.** While most nodes have neither answered nor timed out, the status is `UNAVAILABLE`, which nodes and clients retry.
- **Test.** `LeaderViewTest.showsNoNodeAsDownBeforeANewLeaderHasHeardFromMost`, which fails without the fix.
