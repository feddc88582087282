# A weight update set the attribute of another edge

- **Found by** a model tester of the [attributes that follow their weights](weight-attribute-goes-stale.md), who did not write that fix.
- **Symptom.** With `--columns -,edge_id,weight`, the weight of one edge changed, and the attribute of the edge in an ignored column `id`. With `--default-weight`, the row of an isolated vertex set the attribute of the edge with its id.
- **Cause.** The attribute comes from a second parse, which kept only `edge_id=NAME` of the option, and knew no vertex rows.
- **Fix.** It takes the name of the id column and the ids of the vertex rows from the first parse.
- **Tests.** `SnapshotColumnsTest.updatesAWeightAndItsAttributeByTheSameIdColumn`, and a case of `readsAWeightThatIsAnAttributeByTheRulesOfWeights`.
- **Cost.** With `--default-weight`, every worker gets the ids of all vertex rows.
