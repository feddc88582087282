# flows refused the output of snap --max-snap-distance

- **Found by** a model tester who did not write the code.
- **Symptom.** The empty vertex of a distant point was an error, even with `--skip-unknown-ids`.
- **Cause.** Only lists knew that output.
- **Fix.** `SnapOutput` describes it for lists, pairs and demands, which skip such rows with a note.
- **Test.** `TableContractTest.readsTheOutputOfSnapAsAListAndAsDemands`.
