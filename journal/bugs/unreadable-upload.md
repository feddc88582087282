# An unreadable copy of an upload counted, and was never reported as lost

**Found by** the independent tester of the core, as a lead.

**Symptom.** If the only copy of an uploaded chunk was unreadable, every submission ended with `UNAVAILABLE`, and the clients upload again only after `INPUT_LOST`.
An unreadable copy also counted among the f + 1 and was not replaced, so an accepted load could fail although its faults came one at a time.

**Cause.** A node listed its chunks by their file attributes, so the leader saw a holder.

**Fix.** A listing also names the chunks that cannot be opened, or of which a read has failed since they were written. The leader does not count these copies and replaces them,
on another node or in place. It still uses them as sources and deletes them with the others. A submission that times out while all copies of a chunk are unreadable ends with `INPUT_LOST`.
A copy that fails for lack of a readable source delays that chunk for a second, and no longer keeps other chunks from its target.

**What failed.** The first fix decided on `INPUT_LOST` by the chunk's latest copy. If the targets failed for a reason of their own, the answer was `UNAVAILABLE` again.

**Not chosen.** Deleting the file at a read error, which loses a chunk to a transient error. Omitting it from the listing, which would lose it as a source and never delete it.

**Tests.** `UploadDurabilityTest.replacesTheUnreadableCopiesOfAQueuedLoad`, `refusesAnUnreadableChunkAsLostButKeepsIt` and `refusesAnUnreadableChunkAsLostWhileCopiesFailForAnotherReason`
run on real processes. `UploadStoreTest.reportsAChunkAsUnreadableUntilItIsRewritten` covers a transient error.

**Cost.** Two more system calls per chunk and listing, and a field in the listing. A transient read error can cause a further copy, or during a submission a second upload.

**Limit.** A bad block that nothing has read is unknown, like [any silent damage](slow-scrubber.md). The scrubber does not read uploads.
