# `--base` was checked for what only the job needs

**Found by** a model tester who did not write the code.

**Symptom.** `export --base --nearest` refused `--geometry` if only the job had coordinates, and `--source` if the base lacked that source.

**Cause.** The whole request was validated against the base.

**Fix.** The base gets only the limit and those selected sources that it has. Without `--nearest`, `--skip-unknown-ids` also skips a listed source that the base lacks.

**Test.** `BaseExportTest`.
