# An analyst could take over another user's interrupted export

- **Found by** a model tester who did not write the code.
- **Symptom.** Repeating the request made the analyst the owner, whose cancellation then deleted the parts.
- **Cause.** `ServerExports` resumed a draft by the request's digest alone.
- **Fix.** Only the failed job's user or an administrator resumes it. Others get `CONFLICT`.
- **Test.** `ServerExportTest.resumesAnExportOnlyForItsOwnerOrAnAdministrator`.
- **Limit.** A draft whose job its owner has deleted has no owner.
