# A derivation failed if every added row was skipped

- **Found by:** an independent tester, on real processes.
- **Symptom:** `the input contains no edges`, although a load of the changed list succeeds.
- **Cause:** Additions shared the load's check for an empty graph.
- **Fix:** Only a load makes that check.
- **Test:** `ChangeSchemaTest`, the cases "only skipped additions".
- **Cost:** None.
