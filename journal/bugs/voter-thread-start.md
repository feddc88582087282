# A thread that could not start ended a voter's maintenance

**Found by** a reading of the code; not reproduced on real processes.

**Symptom.** After one failed start of a thread, a voter would take no more snapshots and repair no member, or start no early election.

**Cause.** `RatisLog` and `EarlyElection` set a flag that only the new thread cleared.

**Fix.** `SingleTaskRunner` asks whether the previous thread is alive.

**Test.** `SingleTaskRunnerTest.startsOneTaskAfterAThreadFailedToStart`.

**Cost.** None.
