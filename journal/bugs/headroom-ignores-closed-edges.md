# The headroom of derived weights ignored the edges that an update can open

- **Found by** a model tester who did not write the code.
- **Symptom.** With 2,000 closed edges, a derivation kept fixed point for a weight for which a load chooses doubles, so reopened paths could overflow.
- **Cause.** `FormatSelector.countEdges` counted the open edges, and a load counts all rows.
- **Fix.** It counts the stored rows that are not removed.
- **Test.** `SnapshotDeriverTest.requiresTheHeadroomOfClosedEdges`.
- **Cost.** A closed or removed cut edge counts once too often, so below 131,072 edges the limit may be lower than that of a load.
