# A delayed resumption ended a later suspension

- **Found by** a reading of the code.
- **Cause.** `POST /v1/cluster/resume` named no suspension, so a delayed one let garbage collection delete the files of a lost commit that no operator had seen.
- **Fix.** It needs `suspension_id`, a hash of the cluster's id and the latest notice. Another id gets `CONFLICT`. Released log entries have no id, and replay as before.
- **Tests.** `CatalogTest.delayedResumptionEndsNoLaterSuspension`; `OldDiskTest.reportsTheCommitsOfVotersThatReturnAfterAConfirmation` sends no id and a wrong one to real processes.
