# A total without a visible label became an edge

- **Found by** the independent tester of the input.
- **Symptom.** The row of `frame.loc["Total"] = frame.sum()` loaded as an edge, from Python, Parquet or a CSV file without the index. So did any total in Parquet, and a label in another language.
- **Cause.** The check started from a known word in the last line of text.
- **Fix.** A label in an endpoint counts in any format. Without a label, a row is a total if its weight and its ids are the sums of five or more rows; one id may be text. From eight rows on the ids suffice, and joined text counts as a sum, as pandas computes it.
- **Test.** `AmbiguousInputTest.refusesASumOfAllColumnsWithoutAKnownLabel`; `test_refuses_total_row_of_a_frame`.
- **Cost.** The ids of each file's last chunk are read once more. An edge that does equal these sums must move to another row.
- **Other rows.** The heaviest row of each chunk is checked too (`refusesATotalThatASortHasMoved`), at the cost of reading its weights once more. The parser looks for a label in the last six rows of each chunk,
  so in every row of a short table (`refusesTheLabelledTotalOfAShortTable`). With it, the ids and the weight of two rows suffice.
- **Open.** Without a label, no fix is possible: `6,9,12` above `1,2,5`, `2,3,4` and `3,4,3` is both a total and an edge. Accepting the sums of two rows was tried, and refused regular graphs of 40 edges
  (`loadsARegularGraphWithGrowingWeights`). A row of averages, or one that sums only some columns or rows, is a valid edge too. `refusesATotalThatIsNotTheLastRow` and `refusesARowOfAverages` are expected to fail.
