# An unreadable upload was never reported as lost

**Found by** the independent tester of the core, as a lead.

**Symptom.** If the only copy of an uploaded chunk was unreadable, every submission ended with `UNAVAILABLE` and "repeat the submission".
The clients upload again only after `INPUT_LOST`.

**Cause.** A node lists its chunks by their file attributes, so the leader saw a holder. It reported each failed copy as a delay, even if no source was readable.

**Fix.** `UploadCopier` records the chunks whose latest copy failed because no holder could read them. A submission that times out after such a failure ends with
`INPUT_LOST`. Nothing is deleted and accepted loads are unaffected, so the same chunk is accepted once the error has passed.

**Not chosen.** Deleting the file at a read error, which loses a chunk to a transient error. Omitting it from the listing: a read error can affect a single block, so the node would
have to read the whole chunk again to list it again, and until then an accepted load could fail for lack of a holder.

**Test.** `UploadDurabilityTest.refusesAnUnreadableChunkAsLostButKeepsIt`.

**What remains.** An unreadable copy still counts among the f + 1 and is not replaced. With all of them unreadable, the load was accepted and failed with `INPUT_LOST` after 27 s.
`UploadStoreTest.stopsListingAnUnreadableChunk` is expected to fail.

**Cost.** A transient read error during a submission can cause a second upload.
