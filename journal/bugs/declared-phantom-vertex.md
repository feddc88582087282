# An added DIMACS file gave a zero-based graph a further vertex

- **Found by** the second independent tester of the input.
- **Symptom.** After `p sp 4` with the vertices 0 to 3, an added file with `p sp 4` created the vertex 4.
- **Cause.** The choice between 0 to N - 1 and 1 to N used only the added rows.
- **Fix.** The base's vertex 0 counts too, unless an added row names N.
- **Test.** `ChangeSchemaTest.numbersDeclaredVerticesFromZeroLikeTheBase`.
- **Cost.** Each worker looks up one vertex for such a file.
