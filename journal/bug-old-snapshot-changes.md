# Changes to snapshots of earlier releases were misread

- **Found by** the independent tester of the input.
- **Symptom.** After a load that had detected decimal commas, `1.250` became 1.25. On a derived snapshot, an ignored `id` column was applied as row indexes.
- **Cause.** The recovered schema took what was not recorded for absent.
- **Fix.** `1.250` needs `--decimal-separator`, and a derived snapshot trusts no synonym.
- **Test.** `UnrecordedSchemaTest`.
- **Cost.** More changes to old snapshots need an option. Left, with an expected failure: an ignored column with the name `edge_id` or `weight`, and the ids of skipped rows. A derived snapshot records neither, its base may be deleted, and refusing these names would refuse every ordinary change.
