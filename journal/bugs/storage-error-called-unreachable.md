# A storage error was reported as an unreachable cluster

**Found by** a model tester who did not write the code.

**Symptom.** When the bucket answered 403, `server-export cancel` and `list` ended after a minute with "no node of the cluster is reachable".

**Cause.** Both let the store's `IOException` reach the HTTP server, which takes it for a failure of the client's connection and sends no reply.

**Fix.** `ServerExports` converts it to an error with the location and the cause. None of its public methods declares `IOException` any more.

**Test.** `ObjectStorageFaultTest.namesTheRefusalOfAListingOrACancellation`.

**Cost.** None.
