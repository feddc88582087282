# A column name was split at its comma

- **Found by** a model tester who did not write the code.
- **Symptom.** `get_edge_flows(demands, columns={"demand": "load, t"})` was refused.
- **Cause.** The lists `columns` and `sum` are query parameters, which the clients joined and the node split at commas.
- **Fix.** Both clients send a JSON array. The node still splits any other value.
- **Test.** `test_routes.py::test_flows_of_a_table_or_a_file`.
