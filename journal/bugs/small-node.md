# One small node failed jobs that the others could run

**Found by** an independent check of the promises.

**Symptom.** After a node of 136 MiB with 16 threads had joined one of 1 GiB, an accepted search failed with `INSUFFICIENT_CAPACITY`.

**Cause.** Admission and the planner added up the budgets, but cells are divided by worker count. A retry used the same workers.

**Fix.** `WorkerAllocation` lists the ways to give every worker a least budget, by running fewer workers on small nodes or none. A first attempt takes the one with the most workers
that has twice the estimate, and a retry the one with the most memory, and then ones with larger workers. Admission uses the same capacity.

**Test.** `AcceptedJobsTest.completesAfterASmallNodeHasJoined` and `WorkerAllocationTest`.

**Cost.** Nothing on equal nodes. A small node that the f + 1 copies need keeps one worker, and limits the jobs that are accepted.
