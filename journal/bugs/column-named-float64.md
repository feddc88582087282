# A column named float64 changed the arithmetic of any weights

- **Found by** a model reviewer, in the limits of `stale-format-marker.md`.
- **Symptom.** Below an export's header with `float64`, edited weights became doubles, and 2^53 + 1 was rounded.
- **Cause.** Only the header was compared with that of an export.
- **Fix.** The mark counts only if it holds the export's 1, or in Parquet stands beside floating-point weights, and if every weight is the shortest form of a double.
- **Test.** `WeightInputTest.followsTheMarkOfDoublesOnlyInTheRowsOfAnExport`.
- **Limits.** Edited weights that an export could have written keep the snapshot's arithmetic, with a note.
