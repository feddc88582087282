# A job that waited before its first stage showed no reason

**Found by** an independent tester of the catalog and the scheduler.

**Symptom.** A job whose input had no live copy was `queued` without `progress`.

**Cause.** Progress was reported only for running jobs, and only blocked steps had a reason.

**Fix.** The scheduler records every wait: for an index, a turn, memory, a retry or machines. Queued jobs report it too.

**Test.** `JobProgressTest.showsWhyAJobWaitsBeforeItsFirstStage`.

**Cost.** A queued job can now have a `progress`.
