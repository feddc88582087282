# Sentinel weights put all distances into one bucket

- **Found by** the independent tester of the engine.
- **Symptom.** Five edges of weight `1e20` in a grid made a search without the index relax each arc 23 to 47 times.
- **Cause.** Such weights need exact sums of two words, and the priority of a distance was its first word. The sentinels set that word's unit, so it was 0 for every real distance, and no Δ could split the bucket.
- **Fix.** The priority is the rounded distance for every word count, in the tables with one search per source and in the lanes. The same grid now has 1.16 relaxations per arc.
- **Test.** `UnusualGraphsTest.boundsRelaxationsBesideSentinelWeights`.
- **Cost.** Graphs of two words round a distance for each improved vertex, and send up to 10% more bytes. On the ten generated families at scale 16 with full-precision weights,
  the relaxations per arc of 32 sources changed by less than 1%. Fixed-point graphs are unaffected.
