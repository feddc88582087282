# A negative weight below an export's header was skipped

- **Found by** the independent tester of the input.
- **Symptom.** On a base without reverse weights, an added row with a negative weight was dropped with a note.
- **Cause.** The empty `reverse_weight` column was accepted as that of an export, but still made negative weights mean a missing arc.
- **Fix.** No export has a negative weight, so a file with one is an ordinary table with reverse weights, which that base refuses.
- **Test.** `ChangeSchemaTest`, the case "negative weight below the header of an export".
- **Cost.** None.
