# The values of an ignored id column were applied as row indexes

- **Found by:** an independent tester, on real processes.
- **Symptom:** The load had ignored `edge_id`, and a removal of id 1 deleted the row with index 1.
- **Cause:** The snapshot did not record which columns its load ignored.
- **Fix:** The load records [a schema](change-ignores-load-options.md). An ignored column is an id only if
  `--columns edge_id=NAME` says so.
- **Test:** `ChangeSchemaTest`, the cases "removal by an ignored id" and "addition with an ignored id".
- **Cost:** An export of such a base needs the option too, since its column has the same name.
