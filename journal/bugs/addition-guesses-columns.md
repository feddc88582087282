# Added edges were read by guesses that a load refuses

- **Found by** the independent tester of the input.
- **Symptom.** Of `source` and `from`, or `weight` and `length_km`, the first got the role. A file without the base's direction column added one-way arcs. In Python, a NetworkX graph switched off the direction column of a table beside it.
- **Cause.** `ChangeRoles` preferred a role's own name. Only columns that the base lacked were checked. Python's `direction=-` for a graph applied to all items.
- **Fix.** The preference is deleted, and the missing column is refused. A mixed list gets no default columns, and a graph in it may have no attribute that resembles a direction.
- **Test.** `ChangeSchemaTest`, `test_graph_does_not_hide_the_direction_of_a_table`.
- **Cost.** These inputs need `--columns`.
