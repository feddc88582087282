# An export that failed under 0.3.0 does not resume

- **Found by** a model tester of the claims of export names, who did not write them.
- **Symptom.** After the upgrade, an export to S3 that had failed during its copies is refused, and cancelling leaves its parts.
- **Cause.** Only a name without files can be claimed, and 0.3.0 wrote no claims.
- **Open.** No fix was tried: nothing is lost, and it would be code for the old release alone. The changelog has the step. `ExportPublisherTest.resumesACommitWhosePartsHaveNoClaim` is expected to fail.
