# A total loaded if rows or parts followed it, and in lists

- **Found by** the independent tester of the input.
- **Symptom.** A total became an edge before a row `Average`, in concatenated tables, or in a part other than the last. A list's total became a depot in Parquet, without its label, or after a sort.
- **Cause.** A row was compared only with all others of its file, or of the load in the last file. Lists had a check only for a labelled last line of text.
- **Fix.** `InnerTotalValidator` also compares a row with those before it and with the whole load. `ListTotal` checks the values of a list in any format.
- **Test.** `AmbiguousInputTest.refusesATotalBeforeOtherRowsOrParts`; `AmbiguousListLineTest.refusesATotalWithoutALabelOrAfterASort`.
- **Cost.** Each load reads its weights once more.

An independent tester found two mistakes. The large diagonal of a cost matrix with text ids was refused; an id that is on another edge is no label now
(`loadsACostMatrixWithALargeDiagonal`). A long Parquet list with fractional values kept its total; the exact sum of 100 ids needs no other sign now (`refusesTheSumOfManyIdsWithoutAnotherSign`).

## After an average, and over the parts of a list

- **Cause.** A total had to sum every row before it, and a list's total only its own file.
- **Fix.** The sums are also tried without the one to four rows before the total, which may lie in earlier chunks. `ListTotal` runs on the joined parts too, and accepts such a sum only with a label and another sign.
- **Test.** `AmbiguousInputTest.refusesATotalAfterAnAverage`, `refusesATotalAfterAnAverageInAnotherPart` and `refusesATotalOfSeveralPartsOfAList`. 400 random tables of 3 to 40 edges, with `Total` as a third of their names, load as before.
- **Cost.** A load with a candidate has one more collective call, and a list with one reads its parts twice. The limit is four rows, since the sum of the ids 0 to 4 is an ordinary id five rows later.
- **What failed.** At a chunk's start, the weights before it are known only as a sum. Taking every row of a fifth of that sum as a candidate added supersteps to an ordinary load, so a candidate also needs enough rows before it.
