# `--if-absent` ignored a replaced base

- **Found by:** the independent tester of derived snapshots.
- **How it showed:** After the base was deleted and loaded from another graph, the nightly derivation exited with 0 and kept the old
  distances.
- **Cause:** The fingerprint had only the base's name.
- **Fix:** The fingerprint has the base's id, which is compared with that of the snapshot that has the name now. A base that was only
  deleted is no difference. A repeated idempotency key of a derivation gets the same comparison. For a derivation of an earlier release, the
  id comes from its job.
- **Test:** `RepeatedRequestTest.ifAbsentRefusesReplacedBase` and `keyOfDerivationRefusesReplacedBase`;
  `test_documented_script_refuses_wrong_input`.
- **Cost and limits:** A base that was loaded again from equal content counts as another base. An earlier release's derivation whose job is
  deleted is refused.
