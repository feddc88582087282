# The columns of one change altered the meaning of later updates

- **Found by:** an independent tester, on real processes.
- **Symptom:** After an addition with `reverse_weight`, an update of a two-way row changed one direction. After one with
  `oneway`, an update no longer opened a closed arc.
- **Cause:** The roles of every change table were merged into the snapshot's, which selected the rule for all rows.
- **Fix:** The load records [a schema](change-ignores-load-options.md). Only the load selects the rule. An added
  column for which that rule would be wrong is refused.
- **Test:** `ChangeSchemaTest`, the cases under "The meaning of an update".
- **Cost:** A directed base without reverse weights no longer takes added rows with them. An older derived snapshot with
  both roles needs both weights in an update.
- **What failed:** Accepting such rows needs a rule per row, which cells do not store.
