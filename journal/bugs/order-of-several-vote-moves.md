# Several moving votes gave one zone three of six

- **Found by** reading the selection of voters, and reproduced on 18 real nodes in three zones.
- **Symptom.** Two voters of different zones were drained at once. In 4 of 4 trials the leader committed six voters with three in one zone, whose loss would have left no leader, although every zone had spares.
- **Cause.** The log received all moves as one change, and paired additions with removals without regard to zones or machines.
- **Fix.** While all voters can vote, `VoterManager` makes one move per change, and selects again. It adds where the fewest votes are and removes where the most would be. The same case then had at most two votes per zone in 4 of 4 trials.
- **Tests.** `VoterManagerTest.movesSeveralVotesWithoutGivingAZoneThree` and `movesSeveralVotesWithoutGivingAMachineTwo`. In 300,000 random layouts the moves ended, and replaced as many voters as the single change.
- **Cost.** Up to one probe interval between two moves.
- **Limit.** A voter that cannot vote is still removed first, and the leader last. Then a [zone](three-votes-in-one-zone.md) can briefly have three votes although another order would avoid it.
