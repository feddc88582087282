# Four hung backups held up a healthy one

**Found by** a model tester of the fix for hung export locations, who did not write it.

**Symptom.** Beside four backups to a hung mount, the same user's backup to a healthy directory stayed queued.

**Cause.** Each kind of job that accesses files has four slots for stages of all nodes, and a hung stage kept its slot.

**Fix.** Such a stage stops counting against the four after 20 s without progress. It keeps its memory, and still counts against the 32 stages of its class. That covers exports, verifications and restores too.

**Not chosen.** Slots per location: the leader does not know which locations share a mount, and every export has its own.

**Test.** `TaskStageTest.runsAnExportWhileOthersHangInAllSlots`.

**Cost.** More than four such jobs can run at once on storage that is so slow that no node finishes a part in 20 s.
