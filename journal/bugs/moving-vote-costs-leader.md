# Two failures cost the leader while a vote moved

- **Found by** a tester and by reading; [within a machine](two-votes-on-one-machine.md) and [within a zone](three-votes-in-one-zone.md) it was a known issue.
- **Symptom.** A move adds a sixth voter before it removes one. If the two share a machine or a zone, two machines or that zone hold three of six votes, and their loss left no leader until one returned.
- **Cause.** Six voters need four votes. Those entries show that no order of single changes avoids this.
- **Fix.** The recovery completes the move. The new member's id names its predecessor, so the configuration shows which two votes are one. Three logs of the other four voters are a majority both before and after the move, and start a generation without the predecessor.
  They intersect every commit, which is on four of six. They also intersect every other set that may recover, provided that the next removal is that of the predecessor or the successor; `MembershipManager.finishMove` enforces that, also under a new leader.
- **Rejected on paper.** Any three logs of six: both halves of a partition would recover. Three of the old five: they miss three of the new five, which may recover from the next, uncommitted configuration.
  A swap by true joint consensus: a new Ratis leader drops the old half in its first entry, and holding that entry back fails as in Figure 8 of the Raft paper.
- **What failed.** With 1,500 random walks, the model lost a commit: a generation of five committed on three, one of which was then rolled back, and four logs of the six recovered without a confirmation.
  Its trace removed the sixth voter in an uncommitted entry, which 0.3.0 could do too. A recovery now needs a confirmation unless its logs would suffice without any one of them (`oldDiskHidesNoCommitOfAGenerationThatCompletedAMove`). After a power loss during a move, that can be five of six.
- **Tests.** `MovingVoteTest` on Ratis. The model has moves, and requires this recovery in each state with one. Two tests of `VoterManagerTest` require that no machine or zone ever has the extra vote, which would avoid the delay below. They stay as expected failures, although no order of single changes passes them.
- **Cost.** In this case the new leader comes after the delay for three absent voters, 15 s by default, instead of an election's 1.5 s. A move that 0.3.0 had begun names no predecessor, and ends as before.
