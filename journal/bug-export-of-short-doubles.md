# An export of short doubles loaded as decimals

- **Found by** the independent tester of the input.
- **Symptom.** After a derivation had removed the only long weight, the export loaded as fixed point, and 0.1 + 0.2 had another last digit than in the snapshot.
- **Cause.** The file did not say that its weights were doubles.
- **Fix.** The plan measures the weights as a load would. If they fit fixed point, the file gets a last column `float64`, which a load follows. `select_edges` returns only the edges, which load like any list.
- **Test.** `test_export_of_short_doubles_keeps_their_arithmetic`.
- **Cost.** Such an export has one more column. The survey of a cell has a new field.
- **Open.** `select_edges` never has a marker column. `test_selected_edges_of_short_doubles_keep_their_arithmetic` is expected to fail.
