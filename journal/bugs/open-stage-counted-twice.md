# A run that fitted the disks failed after a leader restart

**Found by** an independent tester of the core.

**Symptom.** A run of 2,048 sources stored 56 MiB in two waves, with 67 MiB usable. If the leader restarted late in the second wave, the job failed with `INSUFFICIENT_CAPACITY`.

**Cause.** The parts of an interrupted stage counted both as used space and as still to write. Only a new attempt adopts or deletes them, and the check for disk prevented that attempt.

**Fix.** A new leader adopts an open task stage without that check. While a job is blocked for any reason, the leader deletes the parts of its failed attempt.

**Test.** `TaskStageTest.adoptsAStageWhosePartsHaveTakenTheFreeDisk` and `deletesThePartsOfAFailedStageWhileItsJobWaitsForDisk`. The tester's case now completes.

**Cost.** The new log entry `abort_stage`.
