# The uploads of an accepted load expired

**Found by** an independent tester of the stored copies.

**Symptom.** `INPUT_LOST` after the cluster had been stopped for over six hours.

**Cause.** Each node deleted chunks by their modification time alone.

**Fix.** A node only reports a chunk as expired. The [leader](upload-lost-within-tolerance.md) deletes it after it has confirmed its leadership, if no
unfinished job and no submission in progress names it. A later submission of that chunk is refused.

**Test.** `UploadDurabilityTest.expiresOnlyTheChunksThatNoJobNames`.

**Cost.** Nothing expires without a leader.
