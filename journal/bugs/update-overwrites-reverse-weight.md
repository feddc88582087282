# An update overwrote the reverse weights that a derivation had set

- **Found by** a model tester who did not write the code.
- **Symptom.** After `1,5,7` with `--columns reverse_weight=reverse_weight`, the update `1,60` set both directions.
- **Cause.** The schema of a derived snapshot kept the columns of its load.
- **Fix.** `InputSchema.adoptColumns` adds the reverse weight. For derivations of 0.3.0, `LoadDetail.recoverSchema` takes it from the column names.
- **Test.** The cases of derived reverse weights in `change-cases.txt`. One older case expected the overwrite, and was changed.
- **Cost.** After such an update, `weight` changes only the forward arc of every row. A note says so.
