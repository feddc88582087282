# A resumed export failed with its old limit on other nodes

- **Found by** an independent tester of the clients, who polled three nodes in turn.
- **Symptom.** After a start with a hundred times the limit, the next poll got 507 with the old limit.
- **Cause.** Each polled node has its own run, and kept its failure for the next request. Only `"start": true` [replaced it](export-start-hides-full-disk.md), on one node, and only for `INSUFFICIENT_CAPACITY`.
- **Fix.** Any request that finds a failed run replaces it, and waits until the replacement fails or gets further. Only two earlier failures are still reported: an excess of the request's own limit, which is permanent, and
  `UNAVAILABLE` or `BUSY`, which clients retry. A request also ignores a run that stops at another limit while it waits.
  If a replacement fails after the timeout of 10 s without getting further, the next request replaces it too, and adds twice its duration to the timeout.
- **Rejected.** Dropping a failure once the staging directory is marked as running. Nodes that are polled in turn would keep superseding each other's runs, and never report a full disk.
- **Tests.** `ServerExportCancellationTest.pollWithHigherLimitIgnoresFailedSizeCheckOfEarlierRun` and `pollReportsFailureOfEarlierRunOnlyIfItPersists`. `ExportRunTest` covers the longer timeout.
- **Cost.** A persistent failure between two polls is reported one run later, and that poll may exceed its `wait_millis`.
