# A listed load had no snapshot id

- **Found by** the independent tester of the clients.
- **Symptom.** `GET /v1/jobs` omitted `snapshot_id` for a complete load, and `getSnapshotOfJob` threw `NullPointerException` for it.
- **Cause.** The id was only in the job's details, which a list does not read.
- **Fix.** The job's totals hold it. Those of earlier releases do not, so `getSnapshotOfJob` then reads the job.
- **Test.** `HttpApiTest.listsALoadWithTheIdOfItsSnapshot`.
- **Cost.** A few bytes per load in the catalog.
