# A column that is the weight and an attribute was updated only as the weight

- **Found by** a model tester who did not write the code.
- **Symptom.** After `--update-weights` with `id,km`, the distance was 54 and the sum of km 9.
- **Cause.** Weight updates read no attributes.
- **Fix.** `ChangeReader.readAttributeUpdates` reads that column again as an attribute. Weights under another name keep the attribute, with a note, since they may have another meaning.
- **Test.** `SnapshotColumnsTest.readsAColumnAsWeightAndAttributeAndSkipsRowsWithoutAnArc`.
- **Cost.** Such an update parses its files twice.
