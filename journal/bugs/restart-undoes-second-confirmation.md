# A restart discarded everything since a second confirmation

- **Found by** an independent tester, in the rules and then on five real processes.
- **Symptom.** As in [the forgotten higher generation](forgotten-higher-generation.md), A and B had generation 265,531, and the later confirmation of C, D and E drew 54,084. That cluster took a load, and stopped.
  A to D then started before E. They continued the history of A and B without an operator, and reported the loss of the load afterwards.
- **Cause.** A recovery keeps the member ids, so the logs of C and D counted as two of four usable logs for a generation that they had never been in. Only all three overrule it.
- **Fix.** A node with a commit of a generation from which the best log does not descend counts as absent, unless a majority has the best log's generation. With E, the three overrule A and B.
- **Rejected.** Choosing between two logs and two: nothing in them says which confirmation was later.
- **Tests.** `SecondConfirmationTest` on real processes, and `AbsentVoterTest.logsOfAnotherConfirmationDoNotCompleteARecovery`.
- **Limit.** C and D are named as absent although they run.

## A confirmation discarded a running voter's history

A reviewer of the journal's limits found that a confirmation beside a responding voter of the other history still chose one of the two, although the operator had only declared that voter gone.
It is now refused, and names the voters to stop. `AbsentVoterTest.confirmBesideForkedVoters` and `SecondConfirmationTest` expect that; both used to confirm beside those voters.
It costs the operator a stop and a start of them.
