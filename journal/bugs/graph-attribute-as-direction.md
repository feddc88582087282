# A graph's attribute became the direction of an added edge

- **Found by** the independent tester of the input.
- **Symptom.** In a list with a table, a directed NetworkX graph got a reverse arc from an attribute with the name of the base's direction column.
- **Cause.** The client accepted any attribute once `columns` named the endpoints.
- **Fix.** On a directed base, `columns` must also set the direction.
- **Test.** `test_refuses_graph_attribute_that_the_base_used_as_direction`.
- **Cost.** Such a list needs `"direction": None` also on a base without that column, since the client does not know the base's columns.
