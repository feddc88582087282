# `--if-absent` ignored the kind of change

- **Found by:** the independent tester of derived snapshots.
- **How it showed:** `--remove-edges f.csv --if-absent` accepted the snapshot that `--update-weights f.csv` had made.
- **Cause:** The fingerprint covered the files' bytes, but not their `change`.
- **Fix:** The fingerprint has the change of each file, with directories expanded, and both clients send theirs with the comparison.
- **Test:** `RepeatedRequestTest.ifAbsentComparesKindOfEachChange`; `test_if_absent_compares_change_and_base`.
- **Cost and limits:** Over HTTP, the comparison of an uploaded derivation must list its files.
