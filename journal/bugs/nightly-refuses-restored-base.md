# `--if-absent` refused a derivation whose base was restored

- **Found by** a model tester who did not write the code.
- **Symptom.** After the base alone was restored, the nightly script stopped with "derived from another base".
- **Cause.** The comparison used the base's id, which a restore changes.
- **Fix.** A derivation also records its base's time of creation, which a restore keeps. A restored base with that name and time is the same.
- **Test.** `test_backups.py::test_accepts_a_derivation_whose_base_alone_was_restored`.
- **Cost.** One optional field in a derived snapshot's description. Snapshots that 0.3.0 derived lack it, and are compared by id.
