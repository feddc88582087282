# An export of short doubles loaded as decimals

- **Found by** the independent tester of the input.
- **Symptom.** After a derivation had removed the only long weight, the export loaded as fixed point, and 0.1 + 0.2 had another last digit than in the snapshot.
- **Cause.** The file did not say that its weights were doubles.
- **Fix.** The plan measures the weights as a load would. If they fit fixed point, the file gets a last column `float64`, which a load follows. `edges_only` keeps that column, and also `fixed_point`.
  A further column would break programs that unpack or concatenate the table of `select_edges`, so Python moves it to the table's metadata, which the Parquet reader follows.
- **Test.** `test_export_of_short_doubles_keeps_their_arithmetic`, `test_selected_edges_of_short_doubles_keep_their_arithmetic` and `test_selected_decimals_without_headroom_keep_their_arithmetic`.
- **Cost.** Such an export has one more column. The survey of a cell has a new field. With `edges_only`, the plan now reads every cell of decimals or exact doubles.
- **Limits.** A copy without the metadata, or with other columns, equals an ordinary list of these numbers, and loads as one. The client of fe5e171 gets its old columns, and a note.
