# A batch of lanes overestimated its progress

**Found by** the developer of [row groups](../row-groups.md), while reading how a batch ends.

**Symptom.** The progress of a search without the index ran ahead, and a batch could start more blocks than end within its 55 s.

**Cause.** The searched sources were the scans so far, divided by a predicted 3.4 scans per arc. Real blocks take 5 to 15. The time also left out the building of the graph.

**Fix.** The batch measures its work in units of its finished blocks, and counts the build. In the progress, a search counts for at most one.

**Test.** `MultiSourceBatchTest.measuresTheSearchedSourcesByTheFinishedBlocks` and `startsOnlyTheSourcesThatEndWithinABatchsTime`.

**Cost.** None. The blocks that start together still finish, however long they take.
