# The first recipe failed after the README

- **Found by** a model tester who did not write the code.
- **Symptom.** Both created the snapshots `roads` and `closed`, and the README overwrote the recipe's `depots.txt`.
- **Cause.** No test ran the README.
- **Fix.** The README uses names of its own.
- **Test.** `test_recipes.py` runs the README's first run, and then the recipes in the same cluster and directory.
