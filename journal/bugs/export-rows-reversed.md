# An export's rows were added back reversed

- **Found by** the independent tester of the input.
- **Symptom.** After a load with `source=target,target=source`, a row of its export became the opposite arc.
- **Cause.** The load's names applied to a file whose columns already had their roles.
- **Fix.** A name of an export's columns gets another role only from `--columns`. The header cannot tell the two files apart, so both are refused.
- **Test.** `ChangeSchemaTest`, the cases "export of swapped endpoints" and "export after a reverse weight named weight".
- **Cost.** Changes to such a base repeat `--columns`.
