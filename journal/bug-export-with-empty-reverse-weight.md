# An export's empty `reverse_weight` was refused in a change

- **Found by** the independent tester of the clients.
- **Symptom.** The export of a directed snapshot with an isolated vertex has an empty `reverse_weight`. Its rows were refused as updates and as additions, also on the snapshot that was loaded from it.
- **Cause.** On a base without reverse weights, the column was refused by its name.
- **Fix.** The check follows parsing, and accepts a file with an export's header and no reverse value.
- **Test.** `ChangeSchemaTest`, the cases `changes with the header of a loaded export` and `update by an export without reverse values`.
- **Cost.** An update stays refused if a row lacks a weight, as that of an isolated vertex does, or if the base had a direction column, since an empty value may then close a direction.
