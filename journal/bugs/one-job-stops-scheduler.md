# One job's exception stopped the scheduling of all

**Found by** an independent tester of the catalog and the scheduler, by reading the code.

**Symptom.** With a driver that throws for one job, no other job started. No real input is known to cause this.

**Cause.** The scheduler's pass had no handler per job.

**Fix.** An exception blocks that job alone, which fails with the message if it lasts 10 s.

**Test.** `JobProgressTest.failsOnlyTheJobThatCannotBeScheduled`.

**Cost.** None.
