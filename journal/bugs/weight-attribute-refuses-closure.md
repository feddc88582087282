# A negative weight closed nothing if its column was also an attribute

- **Found by** a model tester who did not write the code.
- **Symptom.** `attribute cost '-1' is negative`. The attribute also ignored `--default-weight`, and refused the decimal points of an export.
- **Cause.** The second parse of the update, for the attribute, had the rules and options of attributes.
- **Fix.** It has the options of the first parse, and reads a negative value like an empty one, which keeps the attribute.
- **Test.** `SnapshotColumnsTest.readsAWeightThatIsAnAttributeByTheRulesOfWeights`.
- **Cost.** None.
