# A request id without an idempotency key did not make a success final

**Found by** the independent tester of the clients.

**Symptom.** Over plain HTTP, two attempts with one `Deltaspan-Request-Id` created two jobs, and a late one created a deleted snapshot or a revoked token again.

**Cause.** Submissions and token creations recognize a success by its idempotency key, which was random in each attempt without that header.

**Fix.** The key defaults to the request id.

**Test.** `RepeatedRequestTest.requestIdWithoutKeyKeepsItsOutcome`.

**Cost.** None.
