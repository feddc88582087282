# `path` did not return in a zero-weight region with hubs

- **Found by** the independent tester of the engine.
- **Symptom.** On a grid of 300,000 vertices with 40 hubs and zero weights, `path` had not returned after 200 s.
- **Cause.** A batch omitted the cached vertices of the queue, and the cache was cleared after the batch had been selected, so the next few vertices missed again.
  Each cell also prefetched 4,096 vertices, so a batch over many cells filled the cache by itself, and every round trip cleared it.
- **Fix.** `PathTracer` clears a full cache before it selects a batch, so each round trip serves a whole range of the queue. The cells of a round trip share one budget of prefetched arcs.
  Routes do not change. That request now takes 3 to 5 s on a loaded host.
- **Test.** `PathTracerTest.fetchesEachArcOfZeroWeightRegionFewTimes` and `UnusualGraphsTest.answersPathInZeroWeightRegionWithHubs`.
- **Cost.** The request `query.trace` between nodes has one more field.
- **Review of the test**, by a developer who did not write the change. The fix raised the system test's limit from 15 s to 3 minutes. Both tests still fail without the fix, but the requests take 2.5 s, so a far smaller slowdown would have passed.
  The test now also limits the nodes' processor time to 30 s. They take 6.3 s, so that margin is below the original one.
