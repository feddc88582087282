# No fixture pinned the formats after 68553c8

- **Found by** the review of the cluster's code: a build that changed the effect of a log entry once erased a snapshot and 11 jobs at a restart.
- **Cause.** The only stored cluster was that of 68553c8. Nothing read what later commits write: version 2 of cells, index parts and the catalog, shared parts, roles and fingerprints.
- **Fix.** `released-cluster-fe5e171.tar.xz` has six data directories of that commit. `ReleasedClusterChecks` runs the same checks on both archives.
- **Test.** `SecondReleaseClusterTest`. It is a guard, so it passed from the start.
- **Cost.** 2.7 MB in the repository, and about as much test time as `ReleasedClusterTest`.
- **What failed.** The first archive had 95 MB, because it included each voter's `reserve` of random bytes. The files are extracted with the current time, or the uploads would count as expired.
- **Not pinned.** A committed checkpoint of a load or an index build, and a drain; `CatalogReplayTest` has their log entries.
