# A change file was read from another reverse weight

- **Found by:** an independent tester, on real processes.
- **Symptom:** `cost_s` was paired with `reverse_cost`, and an added edge with the base's column `retour` became
  one-way.
- **Cause:** The reverse column was chosen by its own name, independently of the weight and of the base.
- **Fix:** The load records [a schema](change-ignores-load-options.md). The reverse column is the base's, or the
  reverse by name of the selected weight. Any other candidate is refused.
- **Test:** `ChangeSchemaTest`, the cases "update by another pair of weights", "update by the base's reverse weight" and
  "addition by the base's reverse weight".
- **Cost:** None beyond that refusal.
