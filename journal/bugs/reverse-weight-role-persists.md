# An update removed an edge of a base with one weight per row

- **Found by:** an independent tester, on real processes.
- **Symptom:** On a base loaded `--undirected` from equal `cost,reverse_cost`, an empty cost removed the edge. One
  update with `--columns reverse_weight=NAME` made all later ones forward-only.
- **Cause:** The rule for reverse weights applied whenever that role had ever been recorded.
- **Fix:** It applies if the load was directed and had the column, or to the one table that has it.
- **Test:** `ChangeSchemaTest`, the cases "missing weight on an undirected base", "negative weight on an undirected
  base" and "update after one of a reverse weight".
- **Cost:** None.
