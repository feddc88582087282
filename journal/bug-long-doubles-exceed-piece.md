# Very small or large doubles exceeded an export's piece

**Found by** a developer, by reading the code, and by an independent tester of the clients, whose export of 60 sources failed for memory on nodes of 700 MiB.

**Symptom.** With weights such as 1.5e-300 beside 1, a piece of a CSV export exceeded both 24 MiB and the size in its plan, which is the memory that nodes and clients reserve for it.

**Cause.** Numbers are printed without an exponent, in up to 326 characters. The cuts assumed 20, or the length of the largest distance.

**Fix.** A load and a derivation of doubles record a bound as `max_weight_length` in the layout. No positive distance is below the smallest weight, so it bounds small distances too.

**Test.** `UnusualGraphsTest.keepsPiecesWithVerySmallDoublesWithinTheirPlannedSize`.

**Cost.** One field in the layout.

**Open.** A snapshot of 0.1.0 or fe5e171 keeps its cuts until it is loaded again, since an export that spans the upgrade would otherwise lose rows.
`ReleasedPieceSizeTest.coversTheVerySmallDoublesOfAReleasedSnapshot` is expected to fail.
