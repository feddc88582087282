# Python's `list_jobs` mixed the jobs of snapshots with one name

- **Found by** a review of the Python client.
- **Symptom.** With a `Snapshot` object, the list also had the jobs of earlier and later snapshots of its name.
- **Cause.** The [fix of the other methods](stale-snapshot-object.md) left this one with the name.
- **Fix.** The client keeps the jobs with the object's `snapshot_id`. The object of a deleted snapshot raises no error here, so that its remaining jobs can be deleted.
- **Test.** `test_lists_only_the_jobs_of_the_snapshot_object`.
- **Cost.** One more request for each complete load of that name, since a list omits its id. A failed load of the name is listed only by name.
