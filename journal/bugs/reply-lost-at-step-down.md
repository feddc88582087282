# A request that was applied while the leader stepped down got no reply

**Found by** the consensus fault test, which logged `available = -2 < 0`.

**Symptom.** With the race forced on a real Ratis server, the voter keeps running and leads again, contrary to the first analysis. The request, however, waits for its timeout of five minutes.

**Cause.** Ratis removes the request from its pending ones and then releases a permit. A step-down in between closes the semaphore, so the release throws before the reply is set, and the step-down no longer finds the request.

**What failed.** Ratis 3.3.1 is the latest release, and no setting turns the semaphore off.

**Fix.** At a step-down, `LocalRaftClient` fails all its pending writes with `UNAVAILABLE`, as Ratis does for those that it finds. Ratis still logs the exception.

**Test.** `RequestSemaphoreTest`. It tested the library's semaphore alone, and now forces the race in a voter.

**Cost.** None.
