# An attribute update accepted the id of a removed edge

- **Found by** a model tester who did not write the code.
- **Symptom.** It was refused only after the cell had been compacted.
- **Cause.** The join matched all stored rows.
- **Fix.** `AttributeWriter` masks the keys of removed rows.
- **Test.** `SnapshotColumnsTest.refusesTheAttributesOfARemovedEdge`.
- **Cost.** An attribute update also reads the weights of its cells.
