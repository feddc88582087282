# A total loaded if rows or parts followed it, and in lists

- **Found by** the independent tester of the input.
- **Symptom.** A total became an edge before a row `Average`, in concatenated tables, or in a part other than the last. A list's total became a depot in Parquet, without its label, or after a sort.
- **Cause.** A row was compared only with all others of its file, or of the load in the last file. Lists had a check only for a labelled last line of text.
- **Fix.** `InnerTotalValidator` also compares a row with those before it and with the whole load. `ListTotal` checks the values of a list in any format.
- **Test.** `AmbiguousInputTest.refusesATotalBeforeOtherRowsOrParts`; `AmbiguousListLineTest.refusesATotalWithoutALabelOrAfterASort`.
- **Cost.** Each load reads its weights once more.
- **Open.** A total after an `Average` row is not seen, nor one that sums several parts of a list. No fix was tried.
  `AmbiguousInputTest.refusesATotalAfterAnAverage` and `refusesATotalOfSeveralPartsOfAList` are expected to fail.

An independent tester found two mistakes. The large diagonal of a cost matrix with text ids was refused; an id that is on another edge is no label now
(`loadsACostMatrixWithALargeDiagonal`). A long Parquet list with fractional values kept its total; the exact sum of 100 ids needs no other sign now (`refusesTheSumOfManyIdsWithoutAnotherSign`).
