# After a power loss while a vote moves, four intact voters wait for an operator (open)

- **Found by** a model tester who did not write the code.
- **Symptom.** All nodes were killed between the addition of a sixth voter and the removal of its predecessor. Four of the six returned with intact disks, and asked for `cluster recover --accept-absent-voters`. Release 0.3.0 recovers by itself. Nothing is lost.
- **Cause.** [The rule](moving-vote-costs-leader.md) that the logs must suffice without any one of them (`RecoveryRules.excludesHiddenCommit`). Three of six suffice only if none holds the moving vote.
- **Why it is open.** The two absent voters and one of the four may have completed the move and committed. If that one's disk was then rolled back, the reports equal those after a plain power loss. Without the rule the model loses that commit, so the rule stays. No narrower one was tried.
- **Test.** `MovingVoteTest.fourIntactVotersRecoverAfterAPowerLoss`, expected to fail.
