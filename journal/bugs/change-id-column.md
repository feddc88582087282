# A change file was matched by another id column

- **Found by:** an independent tester, on real processes.
- **Symptom:** After `--columns edge_id=link_id`, a file with `link_id` and `edge_id` changed another edge.
- **Cause:** The role's own name was preferred to the base's.
- **Fix:** The load records [a schema](change-ignores-load-options.md). The base's name comes first.
- **Test:** `ChangeSchemaTest`, the cases "update by the base's id" and "removal by the base's id".
- **Cost:** None.
