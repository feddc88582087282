# A node that knew a rebuild followed the leader of obsolete voters

**Found by** the developer of voter recovery, as the remainder of [a tester's find](worker-follows-obsolete-voters.md).

**Symptom.** Three voters that a rebuild had replaced elected a leader. A worker of the rebuilt cluster started afterwards, denied a confirmed snapshot, accepted a revoked token and overwrote its stored term.

**Cause.** Only a recovery read the stored term. A node called any leader that a hint named, and compared a probe only with the terms since its start.

**Fix.** `LeaderVerifier` checks each hinted leader against the stored term, and a probe with a lower term is refused until that check has passed.
A lower term passes if most remembered voters respond without a later log, since an operator has then discarded their history.
Otherwise the node reports a conflict, and the obsolete leader refuses all requests, as it does for a forgotten commit.

**Rejected.** Refusing every lower term excludes the workers after an undone restore. Stopping the leader for every refusal lets one disk of an abandoned rebuild, or of an undone restore, stop a running cluster.
So a history with one voter, or with mostly the leader's voters, stops no leader.

**Tests.** In `VoterLossTest`: `workerThatKnowsARebuildStopsTheLeaderOfFormerVoters`, and `lateWorkerFollowsTheVotersThatDiscardedItsTerm` for the undone restore.

**Cost.** One more call before a node follows a hint. A node of a discarded rebuild whose voters are gone stays out, or stops the cluster, until its `raft/` and `node.json` are moved away. The error says so.

**Limit.** Until such a node makes contact, [the obsolete voters serve](abandoned-rebuild-voters.md).
