# An update did not reopen a direction if the load had a direction column

- **Found by** a model tester who did not write the code.
- **Symptom.** After `1,-1,7` and then `1,5,7`, the forward arc stayed closed, without a note.
- **Cause.** A row did not record whether its weight or its direction had closed an arc, so no arc of such a snapshot was opened.
- **Fix.** `CellWeights.suspendedArcs` lists the arcs that only a weight closes. A load carries them to the cells as `ClosureCodes`, a column that takes no bits if no row has one. A note counts the weights that a direction overrides.
- **Test.** `DirectionChainTest`.
- **Cost.** The feature `suspended_arcs`. Snapshots of 0.3.0 lack it, so their closed arcs stay closed, now with the note.
