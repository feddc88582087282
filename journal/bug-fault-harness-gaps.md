# The fault harness sent too few kinds of request

- **Found by** the independent check's review of the tests.
- **Symptom.** No campaign derived, reindexed, set a priority, or read a route, a table or nearest sources. The checker excused every `UNAVAILABLE`.
- **Fix.** One more client does all of these, on a chain of derived snapshots whose bases it deletes, and the checker compares its replies with the oracles. It has its own random numbers, so the other clients and the faults are unchanged. `UNAVAILABLE` is a violation during the audit, when there is no fault.
- **Tests.** `HistoryCheckerTest` plants a wrong route, a wrong table and an unavailable audit. `FaultCampaignTest` requires the new reads to succeed.
- **Left.** Parquet, text ids, graphs above 60,000 vertices, and the loss of unsynced writes.
