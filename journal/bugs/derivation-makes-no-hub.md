# A derivation made no old vertex a hub

- **Found by** a check of the promise on hubs against the documented limits of a derivation.
- **Symptom.** After about 40,000 edges were added at one vertex of a grid, the derived snapshot had no hub, while a load of the same list had one. One cell held all these edges, so one worker relaxed them.
- **Cause.** Only new vertices were compared with a threshold, since other cells name an old vertex by its local index.
- **Fix.** `HubPromotions` adds each old endpoint's stored and added degree, so many small derivations count like one large one. The threshold is the load's, with a bound in place of the histogram of degrees.
  A promoted vertex moves to the cell that owns its hub index, and its ghosts become mirrors. Its old cell drops its copies of the cut edges, so no stored edge travels.
  The last boundary vertex takes the free index, and its neighbors' cells get the new address.
- **Test.** `UnusualGraphsTest.delegatesAnOldVertexThatADerivationMakesAHub`. `SnapshotDeriverTest.makesHubsOfOldVerticesThroughAChainOfDerivations` checks rows, ghosts, mirrors and the directory of seeded chains, and
  `DerivedSnapshotTest.givesTheResultsOfTheChangedEdgeListAfterOldVerticesBecomeHubs` the distances with and without the index, routes, the forest and the export.
- **Cost.** A cell that gets an edge is decoded once more. A promotion rewrites the cells of the neighbors of two vertices. An edge between two hubs stays in its cell, which no reader assumes to be the hashed one.
  A vertex of high degree in a stored snapshot becomes a hub only with its next added edge.
