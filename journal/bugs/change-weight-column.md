# A change file was read from another weight column

- **Found by:** an independent tester, on real processes.
- **Symptom:** After `--columns weight=time`, an update with `weight` and `time` used `weight`. An addition used
  `length` instead of `toll`.
- **Cause:** Updates preferred the role's own name to the base's, and additions did not know the base's names.
- **Fix:** The load records [a schema](change-ignores-load-options.md). `ChangeRoles` takes the option, then the
  base's name, then the role's name, and never a column that the load ignored.
- **Test:** `ChangeSchemaTest`, the cases "update by the base's weight", "update by an ignored weight" and "addition by
  the base's weight".
- **Cost:** A table that has only the ignored column is refused.
