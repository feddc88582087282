# An export's empty `reverse_weight` was refused in a change

- **Found by** the independent tester of the clients.
- **Symptom.** The export of a directed snapshot with an isolated vertex has an empty `reverse_weight`. Its rows were refused as updates and as additions, also on the snapshot that was loaded from it.
- **Cause.** On a base without reverse weights, the column was refused by its name.
- **Fix.** The check follows parsing, and accepts added edges with an export's header and no reverse value.
- **Test.** `ChangeSchemaTest`, the cases `changes with the header of a loaded export` and `export that may close an added direction`.
- **Open.** Updates stay refused. They were accepted if the load had no direction column, but the next tester showed that this closed the reverse arc of an edge that a derivation had added with one.
