# Flows on a complete graph exhausted the heaps

**Found by** a model tester who did not write the code. Another found the same with 3 million parallel edges.

**Symptom.** 400,000 demands on a complete graph of 2,000 vertices made up to four of five nodes exit.

**Cause.** A response had every arc from a ghost that could be tight: pairs times degree, without a limit or a reservation.

**Fix.** Responses have a limit and a cursor, and a cell reserves them. A cell also excludes most of those arcs by its own distances, and drops dominated parallel arcs ([design](../bounded-routes.md)).
The request takes 18 s on five nodes that share four cores.

**Tests.** `BoundedRoutesTest.sumsFlowsInCompleteGraph`, and in `RouteTracerTest`: `boundsResponsesInCompleteGraph`, `returnsAboutOneCandidatePerGhostInCompleteGraph` and `returnsOneOfManyParallelArcsPerCell`.

**Cost.** None measured on roads. If all weights of a complete graph are equal, no arc can be excluded, and 16,000 sums take 32 s.
