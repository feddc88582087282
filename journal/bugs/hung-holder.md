# A hung disk on one holder blocked reads

**Found by** the independent tester of disk faults.

**Symptom.** The holder never answered a request for a distance, while `/v1/health` returned 200.

**Cause.** `BlobClient.readRange` read a local copy on the caller's thread, without a timeout, and asked other holders only after a failure.

**Fix.** The local read runs on a bounded pool. After the usual delay of a hedged read, the holders are looked up and asked too, and the first content wins.

**Test.** `DeviceFaultTest.readGoesToAnotherHolderWhileTheLocalCopyHangs`.

**Cost.** One thread handoff per local read of a blob; decoded parts come from the cache as before.
