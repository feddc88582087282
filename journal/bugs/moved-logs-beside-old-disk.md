# Two voters that swapped addresses completed a recovery from one old disk

- **Found by** an independent tester, in the rules and then on five real processes.
- **Symptom.** A to C committed a load and a search, and C was rolled back. A and B then started at each other's address, with `--moved-from`.
  The cluster elected a leader without an operator, and without both jobs. It reported the loss afterwards.
- **Cause.** All voters responded, and three logs were usable. A log from another address counted like a wiped disk, although its report showed commits after the end of the best log. So did a damaged one.
- **Fix.** Such a log of the same cluster refuses the recovery. Undoing the move ends that, and so does a rebuild, which takes that log.
- **Rejected.** Asking for a confirmation: it would discard commits that a responding node has. Counting detached logs too: detaching is how an operator ends a second cluster, whose generation is the higher one.
- **Tests.** `OldDiskTest.losesNothingIfTheAbsentVotersSwapTheirAddresses` on real processes, and `AbsentVoterTest.oldDiskDoesNotRecoverBesideMovedLogsThatHaveItsCommits`.
- **Later.** This needed a recorded commit; [now any longer log counts](moved-voters-lose-job.md).
