# A member could lead a term that it had not won

- **Found by** a reading of Ratis 3.3.1, for [another race](vote-during-append.md), which left it unguarded. It was never seen on real processes.
- **Cause.** An election's thread calls `changeToLeader` outside the lock, and that checks the role but not the term. If the thread stalls there while the member becomes a follower and then a candidate again, the member leads another leader's term, and can overwrite commits.
- **Fix.** `EndpointRpc` records the granted votes (`ElectionVotes`). Ratis creates a leader's senders before its first entry; without a quorum of votes for that term, this closes the member. Appends and snapshots are sent only in the won term, which also stops a sender that outlives its term and reads the new one.
- **Rejected.** Checking only before an append is sent. The member would already have written an entry with the other leader's term and index, and a recovery could choose that log.
- **Tests.** `StalledElectionTest` makes the stalled thread's call on a cut-off candidate. The model loses a commit in `AAT` without the rule (`NO_VOTE_CHECK`).
- **Cost.** None measured. The race has not been reported to Ratis yet.
