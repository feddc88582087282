# A drained node had the only copy of a queued load's upload

**Found by** an independent tester of the operator's tools.

**Symptom.** The load failed with `INPUT_LOST` after the `drained` node was stopped.

**Cause.** A drain moved blobs and the vote, but not uploads.

**Fix.** A copy on a draining node does not count for the [`UploadReconciler`](upload-lost-within-tolerance.md), and the node stays
`draining` while it may hold a chunk that fewer than f + 1 other machines have.

**Test.** `UploadDurabilityTest.leavesThreeCopiesAfterADrain`.

**Cost.** A drain also copies the node's pending uploads.
