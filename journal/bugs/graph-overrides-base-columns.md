# A graph in `add_edges` changed the endpoints of a table beside it

- **Found by** the independent tester of the clients.
- **Symptom.** After a load with `source=u,target=v`, `add_edges=[graph, frame]` took the ignored columns `source` and `target` of the frame. A regression of 8ef6fe33.
- **Cause.** The Python client sent the graph's `source=source,target=target`, which applies to every item and overrides the base's columns.
- **Fix.** The client adds no columns to a mixed list in a derivation. So that a graph's attribute cannot become an endpoint instead, the nodes refuse new columns `source` and `target` beside an endpoint column of the base.
- **Test.** `test_table_beside_a_graph_keeps_the_endpoints_of_its_base`; `ChangeSchemaTest`, the cases of endpoint names.
- **Cost.** Beside a table, an added graph with an attribute such as `from` needs `columns`, which `test_graph_beside_a_table_keeps_its_endpoints` now passes.
