# A depot run that waited for memory blocked one-source searches

**Found by** the independent tester of the fix for [concurrent depot runs](bug-concurrent-depot-runs.md), which made such waits common.

**Symptom.** Beside a long verification, a depot run waited for its share, and searches of one source waited behind it although their memory was free.

**Cause.** No stage could overtake one that waited for memory.

**Fix.** Interactive stages may, until they alone hold the memory that it lacks.

**Test.** `TaskStageTest.runsAnInteractiveJobWhileAStageWaitsForTheMemoryOfALargeOne`.

**Cost.** The waiting stage also waits for the interactive stages that run when the large one ends.

**Open.** A search with the index is charged for the top graph however few sources it has. On `raster-22` and five nodes of 688 MiB, one source waited 12.5 s for a stage of a verification.
Without the charge, concurrent searches ended nodes. Charging a top graph once for all searches that share it has not been tried.
