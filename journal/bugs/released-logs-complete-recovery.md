# Former voters without logs completed a recovery from one old disk

- **Found by** an independent tester, in the rules, since the model has too few nodes and no memory of voters. Reproduced on Ratis with nine nodes.
- **Symptom.** Under one leader C, the votes of A, B, D and E moved to other machines. A and B were down; D and E deleted their logs. C then started on an old volume beside those four,
  and they elected a leader without an operator, and without the later commits.
- **Cause.** "All voters respond, and three logs are usable" took D and E for wiped disks, which are failures and count against the tolerance. A release is none.
  Both remembered the new voters, but that stopped a recovery only if the term had changed too.
- **Fix.** A node without a log does not count as a response if it remembers the best log's term or a later one, with voters of which no majority is among the responding members. The cluster waits for those voters.
- **Rejected.** Refusing outright, as for a later term: within one term the memory may also be the older one, and only a rebuild would then help.
- **Test.** `AbsentVoterTest.formerVotersThatReleasedTheirLogsDoNotCompleteARecovery`.
- **Cost.** A voter's disk from before three changes of voters in one term, beside only three usable logs, needs a confirmation.
