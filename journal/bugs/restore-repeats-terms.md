# Running nodes refused the leader of restored voters

**Found by** the independent tester of the operator's tools.

**Symptom.** Three of eight nodes kept running while the voters were restored, and stayed `down`.

**Cause.** Terms continued from the backup's, and the nodes had seen higher ones.

**Fix.** The first term after a rebuild or a restore equals its generation, which follows the clock. Each node stores its latest leader's term, so a responding node also reveals a restore that no file shows.

**Test.** `VoterLossTest.runningWorkerAcceptsTheLeaderOfRestoredVoters`, `ArtifactIdRangeTest`.

**Cost.** Such terms have 13 digits. Every node writes `node.json` after each change of leader.
