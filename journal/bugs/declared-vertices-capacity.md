# One DIMACS arc could not be added to a large base

- **Found by** the independent tester of the clients.
- **Symptom.** Adding `p sp 1500000 1` with one arc failed for memory on a node of 700 MiB, although the base had all these vertices. A regression of cfb8ef73.
- **Cause.** Every declared vertex was charged and routed as an added edge.
- **Fix.** Each worker looks the declared ids up in its own directory shards, in batches that fit its budget. Only absent ids are charged and routed.
- **Test.** `ChangeSchemaTest.needsMemoryOnlyForDeclaredVerticesThatAreNew`.
- **Cost.** Every worker hashes every declared id.
