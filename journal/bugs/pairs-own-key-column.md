# Pairs were routed to customer numbers beside a column of nodes

- **Found by** a model tester who did not write the code.
- **Symptom.** `depot,customer,nearest_node,tons` gave flows to the vertices whose ids equal the customer numbers, without a note.
- **Cause.** Pairs had their own column selection, without the test of lists for a table's own key, and reported no columns.
- **Fix.** `NamedColumnResolver` refuses an uncertain name beside a column that is named like a vertex or holds a location. `TableValidator` reports the columns of every table.
- **Test.** `TableContractTest` (two candidates), `PairListTest.namesTheCauseOfBadInput`.
- **Cost.** Such tables need `--columns`, even if the customer is the vertex.
