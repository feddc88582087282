# Pairs of text ids were refused without a header

- **Found by** a model tester who did not write the code.
- **Symptom.** `Paris,Lyon` was taken for an unknown header, and both remedies lost the first pair.
- **Cause.** A first line without a number was always a header.
- **Fix.** It is a row if the snapshot has text ids and no name is recognized, with a note. `--columns` also takes the roles in order.
- **Test.** `PairListTest.readsPairsOfTextIdsWithoutAHeader`.
