# An index shared parts that had two copies

**Found by** an independent tester of the stored copies.

**Symptom.** Depot runs on a derived snapshot failed with `DATA_LOST` after two losses, if a holder of the base had been down during the index build.

**Cause.** `IndexProgram` shared the parts of the base's index, and of its own checkpoint, without any check.

**Fix.** Both use the [check of derivations](derive-shares-lost-copy.md).

**Left alone.** After more than f losses, a search with `--no-index` still needs the index's parts; `snapshot reindex` replaces them.

**Test.** `SharedPartCopiesTest.derivesFromABaseWithALostHolder`.

**Cost.** The last stage of a staged build reads three copies of the cells' index parts.
