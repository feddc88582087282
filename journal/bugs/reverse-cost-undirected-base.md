# Reverse costs were misread on an undirected base

- **Found by:** an independent tester, on real processes.
- **Symptom:** After an addition with equal `cost,reverse_cost`, an update with an empty cost deleted the edge.
  `reverse_toll` beside `toll` was ignored.
- **Cause:** The addition recorded the role, and updates found a reverse column only among the synonyms.
- **Fix:** An update finds the reverse of its weight as a load does, and passes the load's check that both are equal.
- **Test:** `ChangeSchemaTest`, the cases "reverse weight added to an undirected base" and "two weights on an undirected
  base".
- **Cost:** None. An update with two equal weights is now accepted.
