# A change in metres was applied to a base in kilometres

- **Found by:** an independent tester, on real processes.
- **Symptom:** An update with `length_m` on a base with `length_km` gave the distance 6007 for 13 km.
- **Cause:** Any synonym of the weight was accepted. Durations and plain numbers could be mixed likewise.
- **Fix:** The load records [a schema](change-ignores-load-options.md). A weight column must be the load's, be named
  `weight`, or be confirmed by `--columns`. A base without a name takes the first that a change states.
  `ChangeValidator` refuses a mix of durations and numbers.
- **Test:** `ChangeSchemaTest`, the cases "update in another unit" and "unit of an earlier change".
  `test_refuses_durations_beside_plain_numbers`.
- **Cost:** New refusals. Three cases of `SnapshotDeriverTest` mixed `minutes` with `km` or `cost`, and now use one
  unit.
