# A moving vote gave one zone three of six

- **Found by** reading the selection of voters; it was not run on real processes.
- **Symptom.** With voters in the zones a, a, b, b and c, a vote of a could move to a spare in a although c had one. During the change, the loss of zone a would leave no leader.
- **Cause.** The selection counted only the votes that stay, but a change adds before it removes.
- **Fix.** Of the unused machines, it prefers those in the zone with the fewest current votes.
- **Test.** `VoterManagerTest.movesAVoteToTheZoneWithTheFewestVotes`.
- **Cost.** Failed changes are retried in that zone until its spares are down, full or faulty.
- **Open.** If only zones with two votes have a spare, [no order of single changes is safe](two-votes-on-one-machine.md). `movesAVoteWithinAZoneWithoutGivingItThree` is expected to fail. A search over all sequences of single changes, with three spares each in a and b, finds no first step that survives the loss of any zone.
- **Later.** The open part [was fixed](moving-vote-costs-leader.md).
