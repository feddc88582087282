# A moving vote gave one machine two

- **Found by** the independent tester of the operator's tools.
- **Symptom.** While a drained voter was replaced by a node of its own machine, the loss of that machine and one more left no leader. The window was 135 ms.
- **Cause.** A change adds before it removes. Six voters need four votes, and the two machines had three.
- **Fix.** A vote moves to a machine without any voter, if the zones allow one.
- **Test.** `VoterManagerTest.movesAVoteToAnUnusedMachine`.
- **Cost.** None.
- **Open.** Without such a machine no order of single changes is safe: removing first leaves four voters, of which two may fail. A swap in one change is unsafe in Ratis, and refusing the move would block the drain. `movesAVoteWithinTheLastMachineWithoutGivingItTwo` is expected to fail.
- **Rejected on paper.** Stopping the old member and then swapping, as after a restart. A leader elected during the swap can commit on the new member and two others, while the old member's log and the remaining two still pass for a majority in a recovery. That would lose commits.
- **Searched.** A search over all sequences of single changes, from five voters on five machines with two spares each, finds no first step whose configuration survives the loss of any two machines. With a sixth machine it finds the move.
- **Later.** The open part [was fixed](moving-vote-costs-leader.md).
