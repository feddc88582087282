# The estimates of a derivation omitted added rows

- **Found by** a developer, from the code, and then reproduced on real processes.
- **Symptom.** On three nodes of 256 MiB, adding 1,050,000 edges to a snapshot of one cell passed the check of 1,073,741, and exhausted a heap. A derivation that exceeded the whole disk with its index was told to retry.
- **Cause.** The check compared the added edges with the memory of all nodes, but they go to the nodes of their cells. The index was estimated from the base alone.
- **Fix.** Before the edges are sent, each node's share is compared with its budget, and the error says how many fit. The estimate of the index adds the added files, as a load's does.
- **Rejected.** 400 bytes per estimated row at the submission: a file's size does not give its rows, so wide rows that fit would be refused.
- **Test.** `SnapshotDeriverTest.refusesMoreAddedEdgesInOneCellThanItsNodeCanHold` and `DerivedSnapshotTest.refusesAddedEdgesWhoseIndexExceedsTheDisk`.
- **Cost.** 400 bytes have a margin: 790,000 edges in that cell completed, and now need two derivations.
