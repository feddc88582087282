# Polls with `"start": true` hid a full export disk

**Found by** an independent tester of the fix for [a full export disk](full-export-disk.md).

**Symptom.** Without free inodes, such polls saw only `running`. After a run had stopped at the disk's 5% margin, a new request got that failure although the space was free again.

**Cause.** Every such request replaced a run that had failed with ENOSPC, and none replaced a run that a size check had stopped.

**Fix.** The request replaces any run that failed with `INSUFFICIENT_CAPACITY`, unless that run is itself a replacement. An exceeded quota has that code too. Comparing free bytes would miss inodes and quotas, and a failed run frees its own temporary files.

**Test.** `ServerExportCancellationTest.pollsWithStartReportDiskWithoutInodes` and `newRequestIgnoresFailedSizeCheckOfEarlierRun`; `ExportDirectoryTest.reportsAFullDiskAsInsufficientCapacity` for the message of a quota.

**Cost and limits.** Such polls report a persistent failure one run later.

## A replacement that failed too

The next request within a minute got its failure, although space was free by then.

**Fix.** The request that starts a replacement waits up to 10 s, until the run fails or has finished more parts than its predecessor. So it gets a persistent failure itself, and a run that got further is replaced like a first one.

**Test.** `ServerExportCancellationTest.newRequestIgnoresFailureOfReplacementRun`.

**Cost and limits.** That request may exceed its `wait_millis`. A [later fix](export-old-limit-on-other-nodes.md) covers other nodes, and a replacement that fails after more than 10 s.
