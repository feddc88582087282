# Very small or large doubles exceeded an export's piece

**Found by** a developer, by reading the code, and by an independent tester of the clients, whose export of 60 sources failed for memory on nodes of 700 MiB.

**Symptom.** With weights such as 1.5e-300 beside 1, a piece of a CSV export exceeded both 24 MiB and the size in its plan, which is the memory that nodes and clients reserve for it.

**Cause.** Numbers are printed without an exponent, in up to 326 characters. The cuts assumed 20, or the length of the largest distance.

**Fix.** A load and a derivation of doubles record a bound as `max_weight_length` in the layout. No positive distance is below the smallest weight, so it bounds small distances too.

**Test.** `UnusualGraphsTest.keepsPiecesWithVerySmallDoublesWithinTheirPlannedSize`.

**Cost.** One field in the layout.

## Snapshots of 0.1.0 and fe5e171

They lack the field, so the same export still failed after the upgrade.

**Fix.** For CSV, the holders measure the bound of such a snapshot of doubles, and of any derived one. Above 32 characters it replaces the recorded bound.
Those cuts differ from the release's, so `PlanCells` refuses a piece of an earlier plan, and a server-side export has another fingerprint and resumes no earlier part.
The bytes of a CSV download do not depend on the cuts, and Parquet keeps its cuts.

**Not chosen.** Assuming 326 characters would multiply the pieces, and the sweeps, of every such snapshot.

**Test.** `ReleasedProgramTest.keepsVerySmallDoublesOfTheReleaseWithinThePlannedPieceSize`, on a snapshot that the release loads. It replaces `ReleasedPieceSizeTest`, which had only a layout.

**Cost.** The first CSV export of such a snapshot or of its results reads all of its cells, and each node asks for the cached measurements once.
