# A list was refused because of the working directory's name

- **Found by** the independent tester of the input; a regression of the check of real paths.
- **Symptom.** In `runs/customer=42`, a list with the column `osmid` or `nearest_node` was refused, since the key might hold the ids.
- **Cause.** Such a name counted as a name of ids against unknown keys, but not against the keys in the list's own path.
- **Fix.** With such a column, only the keys below the named directory are checked.
- **Test.** `AmbiguousInputTest.readsAColumnOfVerticesInADirectoryOfAParameter`.
- **Cost.** A column such as `store` still needs `--id-column` there, since it has the form of `trucks` below `depot=11`.
