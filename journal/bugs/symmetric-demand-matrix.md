# Half of a symmetric matrix of demands was dropped

- **Found by** a model tester who did not write the code.
- **Symptom.** A `symmetric` Matrix Market file gave only the flows of its lower triangle, and a truncated one was accepted.
- **Cause.** Only loads looked at the dialect and the declared count.
- **Fix.** `PairReader` mirrors the entries off the diagonal, and `TableValidator` compares the count for every kind.
- **Test.** `PairListTest.countsASymmetricMatrixInBothDirections`, `TableContractTest` (wrong declared count).
