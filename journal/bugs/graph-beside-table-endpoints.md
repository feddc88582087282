# A NetworkX graph beside a table took its endpoints from attributes

- **Found by** the second independent tester of the input.
- **Symptom.** With the attributes `from` and `to`, which the base's input had as columns, both arcs of a road got one direction.
- **Cause.** An [earlier fix](addition-guesses-columns.md) dropped all default columns for such a list, and not only `direction=-`.
- **Fix.** The list gets `source=source,target=target` again. Other endpoint names are refused if a graph has such an attribute.
- **Test.** `test_graph_beside_a_table_keeps_its_endpoints`.
- **Cost.** A table beside a graph must name its endpoints `source` and `target`, as in the last release.
