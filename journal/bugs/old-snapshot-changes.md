# Changes to snapshots of earlier releases were misread

- **Found by** the independent tester of the input.
- **Symptom.** After a load that had detected decimal commas, `1.250` became 1.25. On a derived snapshot, an ignored `id` column was applied as row indexes.
- **Cause.** The recovered schema took what was not recorded for absent.
- **Fix.** `1.250` needs `--decimal-separator`, and a derived snapshot trusts no synonym.
- **Test.** `UnrecordedSchemaTest`.
- **Cost.** More changes to old snapshots need an option.
- **Derived by fe5e171.** Such a snapshot records neither an ignored column with the name `edge_id` or `weight`, nor the ids of skipped rows, but the notes of its load do.
  The submission follows the bases' names to that load, stops at a snapshot that is newer than its derivative, and puts the result in the job's new field `base_schema`.
  The tests are `LoadDetailTest` and `UnrecordedSchemaTest.completesADerivedSnapshotFromItsLoad`.
- **Open.** Once a base is deleted, the snapshots that remain are the same whether or not the load ignored such a column or skipped its last rows. The tables `edge_id,u,v,km` with `edge_id=-` and `u,v,km` then leave the same edges and recorded names, and `edge_id` above `1` is wrong for one and right for the other. Only refusing every ordinary change would be safe.
  `UnrecordedSchemaTest.refusesAnIdColumnThatTheLoadOfADerivedSnapshotIgnored` is expected to fail.
