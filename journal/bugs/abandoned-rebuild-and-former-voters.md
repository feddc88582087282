# A second rebuild preferred an abandoned one to the former voters' commits

**Found by** the independent tester of voter recovery.

**Symptom.** One of five nodes was rebuilt and stopped at once. The other four returned, recovered and ran jobs. After the next restart of all five no leader was elected,
and the advised rebuild took the abandoned log: an acknowledged snapshot and job were gone.

**Cause.** A rebuild's generation outranks those of the former voters, also the ones that they start later.

**Fix.** A rebuild is refused if logs have commits that an earlier rebuild lacks, and either they are a majority or that rebuild has one voter. The error names the nodes to stop for either history.

**Test.** `LogRebuilderTest.refusesToDiscardTheCommitsOfVotersThatContinuedAfterARebuild`.

**Cost.** Repeating a lossy rebuild after a voter with lost commits has returned needs that choice too.

**Still open.** The abandoned source does not join the former voters, and blocks a recovery until it is stopped: `LogRebuilderTest.formerVotersRecoverBesideAnAbandonedRebuild`.

**What failed.** Counting a log as absent if a majority of original logs has commits that it lacks. That test then passed.
With one command that the source had acknowledged before it stopped, the former voters elected a leader without that command.

**Why no fix is safe.** Both histories may have acknowledged commits, such as a token's revocation. In one run, the operator abandons the rebuild and starts the former voters.
In another, the source crashes, and the former voters return by accident. The files and messages are the same, and each run needs the other history.
A source without a client's commit settles nothing: the operator may have repeated the rebuild from a backup on other machines, and the source is then the only evidence of that. Waiting loses nothing.
