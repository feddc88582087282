# The fault harness sent too few kinds of request

- **Found by** the independent check's review of the tests.
- **Symptom.** No campaign derived, reindexed, set a priority, or read a route, a table or nearest sources. The checker excused every `UNAVAILABLE`.
- **Fix.** One more client does all of these, on a chain of derived snapshots whose bases it deletes, and the checker compares its replies with the oracles. It has its own random numbers, so the other clients and the faults are unchanged. `UNAVAILABLE` is a violation during the audit, when there is no fault.
- **Tests.** `HistoryCheckerTest` plants a wrong route, a wrong table and an unavailable audit. `FaultCampaignTest` requires the new reads to succeed.
- **The checker's excuses.** It still accepted every `UNAVAILABLE` before the audit, and every `CONFLICT`. `PermittedErrors` now allows the first only beyond the fault tolerance, from a restart of all
  nodes to the next recovery, or for a submission that got `BUSY` after an unanswered attempt. It allows the second only for a job that may be unfinished, or a snapshot that may be pinned. Six new cases of `HistoryCheckerTest` fail with the old checker.
- **Left.** Parquet, text ids and graphs above 60,000 vertices. `BUSY` is always excused, since the history does not show the free capacity. Unsynced writes have [their own test](no-power-loss-test.md).
