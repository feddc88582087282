# A job that could never fit had the exit code of a busy cluster

**Found by** an independent tester of memory and scheduling.

**Symptom.** `generate transport --scale 30` on a small cluster exited with 3, after which a script tries again.

**Cause.** `BUSY` and `INSUFFICIENT_CAPACITY` share that exit code.

**Fix.** A job that exceeds all memory or all disks exits with 5. Full disks and an export's size limit keep 3, and the error code of HTTP and Python is unchanged.

**Test.** `CommandLineTest.refusesAGraphThatCanNeverFitWithAnotherCodeThanBusy`.

**Cost.** The released manual gives 3 for every refusal for capacity, so a script that relies on it must handle 5. `CommandLineTest` and `MemoryLimitTest` now expect 5.
