# An update removed the undirected edges that had no new weight

- **Found by** the independent tester of derived snapshots.
- **Symptom.** The export of an undirected snapshot with an isolated vertex has `reverse_weight`. As an update, it removed each edge whose two values were empty, with or without `--skip-missing-weights`.
  With `--columns reverse_weight=-`, which two errors advise, the row of the isolated vertex was refused.
- **Cause.** Any update with `reverse_weight` had a weight per arc, also on an undirected base. And the parser applied the rules for a missing weight, including `--default-weight`, to the row of an isolated vertex.
- **Fix.** An undirected base always has one weight per edge. The parser records the rows without a value, so that two negative weights still remove an edge.
  In an export, a missing weight is judged after the join, which tells an isolated vertex from a self-loop, whichever weight column is ignored.
- **Test.** `ChangeSchemaTest`, the seven cases from `empty pair on an undirected base`.
- **Cost.** An update with one weight per edge scans its matches once more. In an update with reverse weights, a row without a weight takes the slow parser. Neither was measured.
