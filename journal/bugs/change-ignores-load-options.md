# Added edges ignored the options of the base's load

- **Found by:** an independent tester, on real processes.
- **Symptom:** After a load with swapped endpoint columns, a named or excluded direction column, `--direction-values`,
  `--decimal-separator` or `--weight-decimals`, an added file of the same form gave reversed, extra or misweighted arcs
  with exit code 0. A file without a header ignored the base's column order.
- **Cause:** A derivation built its resolver and options from its own request. The snapshot kept only a name per role,
  and every change table was merged into those.
- **Fix:** The load records an `InputSchema`: the names of the used and ignored columns, their order, the options that
  decide what a value means, and the largest id of any row. Each derivation copies it and reads its files with it. For
  older snapshots, `UnrecordedSchema` recovers what the fingerprint and notes hold, and the rest is asked for.
- **Test:** `ChangeSchemaTest`, the cases under "Column roles" and "Values and units". `UnrecordedSchemaTest` covers
  older snapshots. `test_derive_property.py` compares random chains with a fresh load, Dijkstra and Kruskal.
- **Cost:** A new optional field in a load's output. Older snapshots need more options; the changelog lists them.
- **What failed:** Repeating the load's `--columns` verbatim does not work: an update has no endpoints, and an export
  has the roles' own names. Leaving the edge id to the load's rules lost it whenever the other roles were named. A
  missing weight in an update does not inherit `--skip-missing-weights`, since a load would drop that row and an update
  keeps it.
  Inheriting `--decimal-separator ,` for every file read the 1.234 of an export as 1234, so a file with another weight
  name or the export's header is parsed again without it.
