# A Python `Snapshot` acted on a later snapshot of its name

- **Found by:** the independent tester of derived snapshots.
- **How it showed:** After a deletion and a new load, the old object exported, searched and deleted the new graph.
- **Cause:** Every method reduced the object to its name.
- **Fix:** `Snapshot` has `snapshot_id`, and every method passes it. Commands of several requests stay on their id too: a derivation on its
  base during the upload, and a load or a reindex on the snapshot that it reports. The id is not part of an idempotency key's digest, so
  stored keys stay valid.
- **Test:** `test_object_of_deleted_snapshot_refuses_later_one`; `DelayedRequestTest` for the command line.
- **Cost and limits:** `select_edges` with a name makes one more request.
