# A worker of another cluster blocked a recovery

**Found by** the independent tester of the recovery fixes.

**Symptom.** A refused worker with another cluster's directory kept running. After a power loss, five intact voters elected no leader until it was stopped.

**Cause.** The rule for a [remembered leader](abandoned-rebuild-voters.md) compared the terms of two clusters. A survey told clusters apart only by their logs.

**Fix.** A node reports the cluster id of its `node.json`. A survey omits a worker whose id differs from those of the nodes with a log.

**Test.** `LogRebuilderTest.workerOfAnotherClusterDoesNotBlockARecovery`.

**Cost.** One more field in a report. If no node with a log has its `node.json`, the worker still counts.

The next tester showed the same with [a voter's directory](foreign-voter-blocks-recovery.md).
