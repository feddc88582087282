# A stage used one index and pinned another

**Found by** an independent tester of the catalog.

**Symptom.** After a reindex beside a depot run, the complete result was unreadable, or the job failed with a `NullPointerException`.

**Cause.** `StepAttempt.runNewStage` read the snapshot twice: once for the inputs that the stage pins, and once for the record from which its
program takes the index. A build could commit in between.

**Fix.** Both come from one read. If that index is deleted before the stage opens, the catalog refuses the stage and the attempt is repeated.
A task stage that another leader adopts names its index in its own parameters.

**Test.** `ReindexRaceTest` commits builds beside eight running jobs. Without the fix, 6 of 300 indexes were used unpinned. No hook lies between the
two reads, so the test finds the race only by repetition; with the fix it has no timing on which it can fail.

**Cost.** None.
