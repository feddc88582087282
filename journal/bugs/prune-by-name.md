# Prune deleted a snapshot that took a planned name

- **Found by:** the independent tester of the catalog.
- **How it showed:** While `prune` deleted its jobs, an old snapshot was deleted and a new one got its name. Prune deleted the new one, even
  another user's.
- **Cause:** The plan had only names, and age and owner were checked only in the plan.
- **Fix:** The plan has `snapshot_ids`, and each deletion passes its id. A mismatch is a note.
- **Test:** `DelayedRequestTest.pruneKeepsSnapshotThatTookPlannedName`, and its counterpart in `test_snapshot_identity.py`.
- **Cost and limits:** None.
