# Voters of a forgotten confirmation reported nothing, and never rejoined

- **Found by** an independent tester, in the rules and then on five real processes.
- **Symptom.** An operator confirmed a recovery of A, B and C, which then took a load. C got an earlier volume back, and the operator confirmed C, D and E.
  When A and B returned, the status showed no lost commit, both deleted garbage, and the cluster kept three voters.
- **Cause.** Each confirmation jumps a random number of generations, so the second is lower in half of the cases: 130,844 after 312,026 here. A history finds lost
  commits only in lower generations, and a node takes a leader below its log for an obsolete one.
- **Fix.** A node without a leader sets such a log aside, and reports it, if a majority has commits that the log's history lacks and too few of the log's own voters respond. Until then its logs count as unchecked, so it deletes nothing.
- **Rejected.** Letting `lacksCommit` hold in both directions: after a false confirmation each side would overrule the other, and a restart would stop the healthy majority.
- **Test.** `AbsentVoterTest.voterOfAForgottenHigherGenerationReportsItsCommitAndRejoins`.
- **Limit.** If A and B first return while the cluster has no leader, it names them as absent although they run, and needs another confirmation.
