# A new voter deleted the log that the cluster needed

- **Found by** the developer of voter recovery: on an overloaded host, `FormedClusterTest.formCluster` found no leader for 90 s.
- **Symptom.** New members logged `is no longer a voter`, and `recovery needs the logs of 3 of the voters` then repeated without end. Five processes showed the same when three restarted just after they had caught up. In a test it also stopped a formed cluster that was replacing one of two lost voters.
- **Cause.** The leader counts a new member's vote once it has written the joint entry. A member that missed this entry took the last committed configuration, which omits it, for its removal. [The earlier fix](new-members-stop-during-formation.md) covered only a running member of a sole voter. But Ratis closes a member whose election timeout passes outside the configuration, so a pause is as harmful as a restart.
- **Fix.** A configuration proves no removal if it and its term are those at the end of the node's log (`RecoveryRules.mayBeStaged`). With it, the five processes recovered.
- **Tests.** `StagedMemberTest.recoversWithTwoLostVotersAfterTheNewMemberMissedTheJointConfiguration`, and two in `ClusterFormationTest`: the rule, and the formation, which failed in 5 of 7 runs without the fix.
- **Cost.** The member of an abandoned addition keeps its log, and surveys the voters, until the next change of voters or election.
