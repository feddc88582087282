# After a restore, one old disk replaced the catalog of four intact voters

**Found by** the independent tester of the operator's tools.

**Symptom.** All voters were restored from Monday's backups and committed a load. One was then restored from Tuesday's. The load was gone, and no node reported it.

**Cause.** Both histories had the same generation and terms, so the longer log won.

**Fix.** A recovery that may lack commits takes its generation from the clock, as a rebuild does. The old disk is then reported as a conflict.

**Test.** `VoterDiskFaultTest.logOfADiscardedHistoryDoesNotReplaceTheRestoredOne`.

**Cost.** The cluster refuses requests until that log is moved away.
