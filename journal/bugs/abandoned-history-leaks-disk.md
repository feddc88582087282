# The blobs of an abandoned history counted as free space

**Found by** a model tester who did not write the code.

**Symptom.** After a fork and `cluster resume`, half of two disks held blobs that no catalog named, and `headroom_bytes` equalled `capacity_bytes`. The cluster admitted too much, and could not repair two losses.

**Cause.** A disk's capacity was its stored plus its usable bytes, on the assumption that every stored blob is in the catalog or about to be deleted.

**Fix.** An inventory collects the listed ids that the catalog has never given out, and the node measures them. `DiskBudget` takes them out of that disk's capacity.

**Not chosen.** Deleting them at `resume`. Only a tombstone deletes a blob, so that a catalog which has forgotten commits destroys nothing, and a second rebuild from a better log still finds its data.
The manual says how to reclaim the space.

**Test.** `DiskBudgetTest.countsTheBlobsOfAnotherHistoryAsNoCapacity`.
