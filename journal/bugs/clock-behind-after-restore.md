# Job ids repeated, and rebuilds were misordered, if the clock was behind

**Found by** a reading of the code, and reproduced by the developer of voter recovery.

**Symptom.** Two restores of one backup, minutes after an earlier restore, gave two jobs the same id. An abandoned rebuild whose clock was an hour ahead outranked the later one.

**Cause.** Behind the ids, the gap was constant. A rebuild's generation considered only nodes with a log.

**Fix.** The clock varies the gap also while it is behind. A rebuild's generation exceeds the promises and remembered terms of all responding nodes, which then promise it.

**Test.** `CatalogTest.repeatsNoJobIdWhileTheClockIsBehindTheIds`, `LogRebuilderTest.rebuildOutranksAKnownLeaderWhoseClockWasAhead`.

**Cost.** Job ids may skip up to 5 * 10^8 more.

**Still open.** With a clock that is behind, a repeated id is improbable, not impossible. Only the clocks order two rebuilds if no responding node was sealed or led by the first.
`LogRebuilderTest.rebuildOutranksAnUnknownOneWhoseClockWasAhead` is expected to fail.
