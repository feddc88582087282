# The weight format in a frame's attrs rounded the weights that replaced the exported ones

- **Found by** the independent tester of derived snapshots.
- **Symptom.** After `frame["weight"] = ...` on the `select_edges` frame of short doubles, decimals and integers loaded as doubles without a note. 2^53 + 1 was rounded.
- **Cause.** pandas keeps `attrs` when a column is replaced, and the Parquet reader compared only the column names.
- **Fix.** In metadata, `float64` counts only for floating-point weight columns, and `fixed_point` only for others. A load that a marker makes doubles has a note.
- **Test.** `test_format_marker_does_not_apply_to_weights_of_another_type`.
- **Limits.** Doubles that replace doubles keep the snapshot's arithmetic. A visible column has the checks of `column-named-float64.md`.
