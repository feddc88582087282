# A job that failed before its stage opened was retried forever

**Found by** an independent tester of the catalog and the scheduler.

**Symptom.** `verify` of a job whose details were lost stayed `queued`, without an error.

**Cause.** Only a committed `open_stage` counted as an attempt, and the read of the input job's details turned `DATA_LOST` into `UNAVAILABLE`.

**Fix.** The bound applies to the leader's count of failures too. The read keeps its code, and the planner checks the details like any input, so absent holders get 3 minutes.
A stage that ends with `BUSY`, as a task does after a minute without memory, is repeated instead of failing its job.

**Test.** `JobProgressTest.boundsTheAttemptsThatFailBeforeTheStageOpens` and `repeatsAStageThatFoundItsMemoryInUse`.

**Cost.** None. Failures before a stage opens are counted per leader.
