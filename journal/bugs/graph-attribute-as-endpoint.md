# Beside a table, a graph's attributes became its endpoints

- **Found by** the independent tester of 296a2bff, which caused it.
- **Symptom.** `add_edges=[graph, table]` stored the arc from 4 to 3 as one from 3 to 4.
- **Cause.** The nodes read both items with the endpoint columns of the base's load, which the graph had as attributes.
- **Fix.** Beside a table, a graph with attributes other than `weight` needs source and target in `columns`.
- **Test.** `test_refuses_graph_attributes_that_the_base_used_as_endpoints`.
- **Cost.** Harmless attributes are refused too, since the client does not know the base's columns.
