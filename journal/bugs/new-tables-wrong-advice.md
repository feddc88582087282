# Errors in the newer tables named a false cause or a refused option

- **Found by** a model tester who did not write the code.
- **Symptom.** An empty coordinate was called projected, and `flows` advised `reverse_weight`. With several changes, errors advised `--columns` where `--update-columns` was needed.
- **Cause.** The parsers wrote the messages of edge lists, which three readers edited with regular expressions.
- **Fix.** `TableKind` supplies the labels and remedies, and `ColumnOption` its own name.
- **Test.** `TableContractTest`, which runs every option that an error names.
