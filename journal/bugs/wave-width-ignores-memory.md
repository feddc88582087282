# A wave's width ignored the memory of its upward searches

- **Found by** the independent tester of memory and scheduling.
- **Symptom.** On two nodes of 160 MiB, a job of 1,024 sources failed with `INSUFFICIENT_CAPACITY`, while 16 jobs of 64 completed.
- **Cause.** `WavePlan` counted only the rows between the levels, which are tiny if the top graph is. Each source also keeps about 2,500 distances of its upward searches, in several forms. A retry had the same width.
- **Fix.** `WavePlan` estimates the searches, and counts those of one cell's sources against one worker. The index does not record their size, so there is a second line of defense for every search method:
  after an attempt has exhausted a heap with the whole budget, the scheduler halves the job's waves (`MemoryBackoff`), down to one source.
- **Test.** `IndexedWaveTest.narrowsWaveWhoseUpwardSearchesExceedMemoryBudget`, `IndexedWaveTest.halvesWaveAfterEachMemoryFailure`, `WaveRunnerTest.halvesFastWaveAfterEachMemoryFailure` and
  `SchedulingTest.halvesTheStagesOfAJobUntilTheyFitTheHeap`.
- **Cost.** Small nodes run more waves. A job that cannot fit even with one source fails after up to ten more attempts. The parameters of a halved collective stage have the field `halving_count`.
