# A row of vertices whose name starts with # was skipped

- **Found by** a model tester who did not write the code.
- **Symptom.** `#2 Gate,2,7.2,50.2` left vertex 2 where it was.
- **Cause.** `RecordParser` took every table with a source for an edge list, and so looked for a target.
- **Fix.** It tests the key columns of the table's kind.
- **Test.** `TableContractTest` (first field like a comment).
