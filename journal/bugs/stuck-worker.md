# A stuck worker cost 30 minutes and then its job

**Found by** a review of the manual's limits.

**Symptom.** A worker that blocks on a node that answers probes, as in a read of a hung import directory, held a collective stage for three attempts of 10 minutes. The job then failed.

**Cause.** The leader saw only that no node made progress, so it could not tell the stuck node from those that waited for it. Each attempt had the same nodes.

**Fix.** Each node samples its workers' processor time every 5 s, and reports one that neither computes nor waits in the exchange. After three call timeouts, 60 s, the leader
aborts the attempt, and the step's next ones leave out that machine. It does so only if the others have the machines and the memory, and at most twice per step,
so a file system that hangs for all nodes keeps the old bound.

**Test.** `UnreliableNodesTest.leavesOutANodeWithAStuckWorker` and `BlockedWorkerMonitorTest`. On five processes, with one node's import directory on a stopped `bindfs`, a load completed after 80 s.

**Cost.** A heartbeat has one more field. The stuck thread keeps its memory until it returns.

**Not covered.** A worker that loops uses processor time, and is found only by the 10 minutes [without progress](false-stall.md).
