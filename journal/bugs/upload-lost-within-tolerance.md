# An accepted load lost its input within the fault tolerance

**Found by** the earlier independent checks, and reproduced by an independent tester of the stored copies.

**Symptom.** `INPUT_LOST` after one machine crashed, or two after a short pause of a third.

**Cause.** The clients uploaded one copy, a failed copy was dropped silently, nothing was synced or repaired, and a copy on an excluded
node counted as lost.

**Fix.** Uploads are fsynced, and the clients send them with all copies. The leader's `UploadReconciler` commits a submission only when
fresh listings show each chunk on f + 1 machines, makes the missing copies, and keeps doing so until the job ends. A worker whose named holders
fail asks the leader for the others. A job whose chunk has no live holder waits like one whose part has none. The same component deletes chunks, so
a load that ends no longer deletes the chunks of another load that names them.

**Not chosen.** Storing each chunk as an artifact needs two log entries per chunk and the whole chunk in the heap, and the loads of
both released formats would still need the old path.

**Tests.** `UploadDurabilityTest.survivesTheLossOfItsHoldersTwoAtATime` and `keepsAChunkUntilItsLastJobHasEnded`. The fault harness no longer
excuses `INPUT_LOST`. `FaultToleranceTest.repeatsALoadWithLostInputIfANodeHasReturned` lost its second half, which asserted that such a load fails at once.

**Cost.** An upload takes three times the disk and sends each byte twice more between nodes. Stored formats are unchanged.
