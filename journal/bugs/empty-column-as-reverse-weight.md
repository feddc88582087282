# An empty column was refused as a possible reverse weight

- **Found by** the independent tester of the input.
- **Symptom.** A load with `--skip-missing-weights` and an empty column `comment` failed.
- **Cause.** Rows in which both values were empty, or 0, counted as equal.
- **Fix.** `UnknownColumns` compares only rows with a positive value.
- **Test.** `AmbiguousInputTest.ignoresSparseColumnsBesideMissingWeights`.
- **Cost.** None.
