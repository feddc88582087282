# A hung export directory blocked downloads on every node

**Found by** an independent tester of the core.

**Symptom.** While the directory of a server-side export hung, five nodes of 512 MiB answered a download of 9 MB with `BUSY`.

**Cause.** The hung parts and their hedged duplicates held all of each node's memory for responses.

**Fix.** Parts take at most an eighth of the budget together, which is half of that memory.

**Test.** `ReadResourcesTest.grantsAResponseBesideHungFilePieces`.

**Cost and limits.** A small node writes fewer parts at once. A download still waits if it does not fit beside them, as during a large stage or beside one piece of a quarter of the budget.
