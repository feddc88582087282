# A follower with a wrong clock deleted running exports

**Found by** the independent tester of the core.

**Symptom.** A node that started 25 hours ahead deleted a running server-side export. One that was 2 hours ahead refused new dashboard tokens, and issued tokens that outlived their lifetime.

**Cause.** Each node compared dates from other machines with its own wall clock. The expiry of uploads and the elapsed time of running jobs also used that clock.

**Fix.** All of them use the [cluster time](leader-clock-prunes-new-data.md), which a node takes from probes and advances on its monotonic clock.
A shared file system dates files by its own clock, so a staging directory must also be 24 hours older than a newly created entry.

**Tests.** `ExportDirectoryTest.keepsStagingThatHasExpiredByOnlyOneClock`, `AuthenticatorTest`, `UploadStoreTest.datesAndExpiresChunksByItsClockInsteadOfTheLocalOne`.

**Cost.** A node that no leader has probed since its start asks the leader for the time. Without a leader, it answers a dashboard token with `UNAVAILABLE`, and leaves staging directories until its next hourly pass.

**The listing.** It compared the file system's dates with the cluster time, so a running export was `interrupted` if that clock was a minute behind, and a dead one `running` if it was ahead.
A date that is over a minute from the cluster time is now compared with that of a newly created entry, which costs one `mkdir` per such export.
`ExportDirectoryTest.listsExportAsRunningOnAFileSystemWhoseClockIsBehind` and `listsIdleExportAsInterruptedByTheClockOfItsFileSystem` test it. If no entry can be created, the cluster time decides.

**Superseded.** The cluster time and its tests [have been deleted](wrong-clocks-prune-new-data.md).
