# A removal list's header was skipped as a title

- **Found by** the independent tester of the input.
- **Symptom.** The ids under `osmid`, which the load had ignored, were applied as row indexes.
- **Cause.** Only a name of the edge id counted as the header of a single column.
- **Fix.** Directly above the ids, a single word other than R's `x`, or any name of the base's columns, is the header.
- **Test.** `ChangeSchemaTest`, the cases that start with "removal".
- **Cost.** A title of one word is refused.
