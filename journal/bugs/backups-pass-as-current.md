# A rebuild from old backups reported that no commit was missing

**Found by** a reading of the code, and reproduced by the developer of voter recovery.

**Symptom.** Five data directories were copied, a token was revoked and `job-3` ran. The copies then started at new addresses. `cluster rebuild` printed
`no commit is missing`, the token worked again, and the next job was `job-3`. At the old addresses the copies recovered by themselves, with the same token and job id.

**Cause.** `LogRebuilder` took a copy at another address for a moved log, and trusted any copies if it found the logs of all voters.

**Fix.** A rebuild is complete only with a majority of intact original logs, at any address. Otherwise it suspends the catalog, revokes the tokens and skips job numbers.
A recovery without an operator skips job numbers too if its original logs are no majority. It does so before the generation's first snapshot, so no entry changes its effect.

**Tests.** `LogRebuilderTest.backupsAtNewAddressesMayLackCommits`, `VoterLossTest.repeatsNoJobIdAfterAllLogsWereRestored`.
`rebuildsAtNewAddresses` expected copies to be complete, and now moves the directories.

**Cost.** A cluster that is copied to new addresses needs `cluster resume` and new tokens, unless the operator declares the copies current.
Job ids have 13 digits after a recovery from copies.

An [incremental restore](incremental-restore.md) needed a further check.

**Still open.** Backups of all voters at the old addresses bring back a revoked token: `VoterLossTest.refusesARevokedTokenAfterAllLogsWereRestored`.
The nodes have the same files whether or not the cluster ran after the backup. Refusing that token means revoking every token whenever a stopped cluster is copied,
although intact logs must recover without an operator.
