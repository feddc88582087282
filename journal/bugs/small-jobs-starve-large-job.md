# A user's small jobs starved the same user's large job

**Found by** an independent tester of memory and scheduling.

**Symptom.** A tree stayed `queued` for 45 s and nine jobs of two other users, while its user ran searches from one source.

**Cause.** Every stage moved its user to the end of one order, whichever slot it had used.

**Fix.** A user has a turn for each class of slots. Overdue jobs precede those of any priority.

**Test.** `JobProgressTest.givesALargeJobItsTurnBesideSmallJobsOfItsUser`.

**Cost.** None.
