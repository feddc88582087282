# An edge that weights closed in both directions was deleted

- **Found by** a model tester who did not write the code.
- **Symptom.** The next table that listed the edge was refused, even the loaded file itself.
- **Cause.** Updates marked such a row as removed, and loads and additions dropped it.
- **Fix.** It stays as a closed row with suspended arcs, which compaction keeps. `RowSelector` still skips the rows of isolated vertices in exports, and closed rows without attributes. An added edge may replace such a row, since that was the only way to reopen it.
- **Test.** `DirectionChainTest`, `SnapshotColumnsTest.keepsTheAttributesOfAClosedEdgeAndSkipsOneThatLacksThem`.
- **Cost.** Closed rows take the space of open ones.
