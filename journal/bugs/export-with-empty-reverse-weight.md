# An export's empty `reverse_weight` was refused in a change

- **Found by** the independent tester of the clients.
- **Symptom.** The export of a directed snapshot with an isolated vertex has an empty `reverse_weight`. Its rows were refused as updates and as additions, also on the snapshot that was loaded from it.
- **Cause.** On a base without reverse weights, the column was refused by its name.
- **Fix.** The check follows parsing, and accepts added edges with an export's header and no reverse value. It accepts such an update too, and the join then refuses the first row
  for which the column matters: its edge has a reverse arc, or its weight is empty. An update also skips the rows of isolated vertices, whose ids were refused as unknown.
- **Test.** `ChangeSchemaTest`, `acceptsAnUpdateWithTheHeaderOfTheLoadedExport` and the cases with an export's header; `test_updates_weights_with_an_edited_export`.
- **Cost.** Such an update decodes its cells once more.
- **What failed.** Updates were first accepted if the load had no direction column, but the next tester showed that this closed the reverse arc of an edge that a derivation had added with one.
