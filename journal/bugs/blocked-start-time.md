# A blocked job failed as soon as the last node returned

**Found by** an independent tester of the catalog and the scheduler, by reading the code.

**Symptom.** After more than 10 s of waiting for absent nodes, the first check with all nodes up failed the job, before the nodes had reported their copies.

**Cause.** The bounds of 10 s and of 3 minutes shared one start time. A blocked job was also checked only in its turn, so time behind other jobs counted as blocked.

**Fix.** The short bound starts when its own reason does, and a blocked job is checked in every pass.

**Test.** `RetryPolicyTest.startsTheShortBoundWhenTheLastNodeReturns`.

**Cost.** None.
