# Repeating an interrupted lossless rebuild revoked every token

**Found by** the independent tester of the operator's tools and of large clusters.

**Symptom.** Five intact voters moved to new addresses, and the source of the rebuild was killed as soon as it had responded. After its restart no leader was elected.
A second rebuild found all five nodes, yet suspended the catalog and revoked the tokens.

**Cause.** A rebuild from a waiting sole voter always counted as incomplete, since nothing showed that no later rebuild had replaced it.

**Fix.** A lossless rebuild records its witnesses: the nodes that it sealed, each with the voters that it remembered. A repetition from the intact original log is lossless
if all witnesses respond, still have that rebuild's promise, and remember either the same voters or the source alone. A later rebuild would have sealed them, or named other voters to them.

**Rejected.** Counting the old logs again: their nodes set them aside as soon as they see the new leader.

**Tests.** In `LogRebuilderTest`: `repetitionOfALosslessRebuildIsLossless`, `repetitionMayLackCommitsUnlessEveryWitnessExcludesALaterRebuild` and `repetitionFromABackupMayLackCommits`.

**Cost.** One optional field in a member's identity.

**Still open.** The source does not resume by itself: `LogRebuilderTest.sourceOfALosslessRebuildRestartsByItself`. A [later rebuild](abandoned-rebuild-takes-over.md) from a backup,
or from a voter that was absent, may have reached no witness, and only the operator knows that.

**Why no fix is safe.** In one run, the source and its witnesses stop and restart. In another, the operator meanwhile rebuilds from a backup on other machines, and commits there.
The returning nodes have the same files and messages in both. The first run asks for a leader, which in the second is a second cluster. Waiting loses nothing.

**What failed.** Letting the source lead if its log is an original and all witnesses confirm it. The first run then passed, and the second formed a second cluster.
`LogRebuilderTest.sourceOfALosslessRebuildWaitsForALaterOneThatReachedNoWitness` is that second run.
