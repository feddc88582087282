# A second rebuild preferred an abandoned one to the former voters' commits

**Found by** the independent tester of voter recovery.

**Symptom.** One of five nodes was rebuilt and stopped at once. The other four returned, recovered and ran jobs. After the next restart of all five no leader was elected,
and the advised rebuild took the abandoned log: an acknowledged snapshot and job were gone.

**Cause.** A rebuild's generation outranks those of the former voters, also the ones that they start later.

**Fix.** A rebuild is refused if logs have commits that an earlier rebuild lacks, and either they are a majority or that rebuild has one voter. The error names the nodes to stop for either history.

**Test.** `LogRebuilderTest.refusesToDiscardTheCommitsOfVotersThatContinuedAfterARebuild`.

**Cost.** Repeating a lossy rebuild after a voter with lost commits has returned needs that choice too.

**Still open.** The abandoned source does not vote, and blocks a recovery until it is stopped: `LogRebuilderTest.formerVotersRecoverBesideAnAbandonedRebuild`.
No automatic choice was tried. The source may have acknowledged commits of its own, such as a token's revocation, so either choice can lose some.
The logs' positions cannot show that it has none, since every leader also commits its own registration.
