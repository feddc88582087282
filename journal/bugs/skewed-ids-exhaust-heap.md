# A load whose long text ids were neighbors exhausted the heap

- **Found by** a model tester who did not write the code.
- **Symptom.** A path of 100,000 ids of 1,000 bytes beside 2,000,000 short ids failed with `OutOfMemoryError` on nodes of 512 MiB.
- **Cause.** Cells and fetch rounds were sized by the mean of all ids, but one cell had only long ones.
- **Fix.** `NameDictionary` counts the ids by size, and uses the mean of as many of the longest as fill one cell.
- **Test.** `PayloadSizingTest.sizesCellsByLongTextIdsThatAreNeighbors`.
- **Cost.** One more pass over the distinct ids. Such a graph has small cells everywhere, also among its short ids. The estimates of a derivation still use a sample and a mean.
