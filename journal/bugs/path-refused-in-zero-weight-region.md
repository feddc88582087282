# `path` was refused in a large zero-weight region

- **Found by** the review of the manual's limits.
- **Symptom.** A short route failed with `INSUFFICIENT_CAPACITY` if the region of equal distance around it exceeded a sixteenth of the node's memory.
- **Cause.** The breadth-first search kept its queue on the heap, at 19 bytes per vertex.
- **Fix.** The queue is a `SpillingLongList`, whose full blocks go to a temporary file beyond the request's share. One bit per vertex stays on the heap, so the limit is 67 times higher:
  1.4 billion vertices with a budget of 6 GiB. Routes do not change.
- **Test.** `PathTracerTest.findsShortRouteInZeroWeightRegionBeyondMemoryLimit`.
- **Cost.** Such a request writes at most about 16 bytes per vertex of the region to the data directory. A node that cannot write them answers `UNAVAILABLE`, so the clients try
  another. With 3.6 million vertices and a file size limit, the route was found while three of five nodes could write, and failed with that cause when none could.
