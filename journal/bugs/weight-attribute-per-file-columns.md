# With several files, a weight update still set another edge's attribute

- **Found by** a model tester of [that fix](weight-attribute-wrong-edge.md), who did not write it, with a fuzzer that compares each edge's weight and attribute.
- **Symptom.** With `--columns -,edge_id,weight` and the headers `id,ref,cost` and `ref,id,cost`, the second file set the weight of one edge and the attribute of another. With `Cost` as the weight, the attribute came from an ignored column `cost`. An unnamed id column, or one with two names, was refused.
- **Cause.** The second parse selected its columns anew, by the names of the first file.
- **Fix.** It has the resolver of the first parse, and the attribute copies the weight's column of each file. It does so if any file has the attribute's name there, since the files of a table must have one unit.
- **Test.** `SnapshotColumnsTest.copiesAnAttributeFromTheColumnsOfEachFilesWeights`.
- **Cost.** The second parse also reads the weights.
