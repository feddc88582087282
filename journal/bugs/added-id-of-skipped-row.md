# An added edge took the id of a skipped row

- **Found by:** an independent tester, on real processes.
- **Symptom:** The load skipped its last row, id 3. An added edge got id 3, and removing 3 deleted it.
- **Cause:** The largest id came from the stored edges.
- **Fix:** Loads and additions record the largest id of all rows.
- **Test:** `ChangeSchemaTest`, the cases "id of a skipped row", "index of a skipped row" and "id of a skipped
  addition".
- **Cost:** An older snapshot with an id column and skipped rows takes added edges only with ids.
