# A refused load kept its uploads for six hours

**Found by** the independent tester of the operator's tools.

**Symptom.** After a load was refused, its chunks still filled the disks, so later loads and jobs were refused too. No command freed the space.

**Cause.** Only the end of a job, or the expiry, deleted a chunk, and a refused load has no job.

**Fix.** `DELETE /v1/uploads/{chunk_id}` passes a chunk to the leader's `UploadReconciler`, which deletes it unless a job names it. The Java and
Python clients send it for every stored chunk of a load that fails, except after `UNAVAILABLE`, when the submission may still be accepted.

**Not chosen.** Deleting the chunks at the refusal: an HTTP client may correct its request, or repeat it after `BUSY`, with the same chunks.

**Tests.** `UploadDurabilityTest.releasesOnlyTheChunksThatNoJobNames` and `test_released_uploads.py`.

**Cost.** One request per chunk of a failed load. The chunks of a killed client still wait for the expiry.
