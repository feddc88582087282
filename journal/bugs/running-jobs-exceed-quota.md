# Running jobs exceeded a quota

**Found by** the authors; it was a known issue.

**Cause.** The quota was compared with the estimates at the submission only, and a first search can store many times its estimate.

**Fix.** The check that stops a stage before it takes the room for repair also applies the quota to what a job needs beyond its estimate. Granted excess counts against the user's other jobs and submissions.
Such a job waits like one without disk, and then fails with `INSUFFICIENT_CAPACITY`.

**Test.** `DiskBudgetTest.stopsJobsThatOutgrowTheirEstimatesAtTheQuota`.
