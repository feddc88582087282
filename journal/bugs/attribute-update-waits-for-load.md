# A one-row attribute update waited for an unrelated large load

- **Found by** a model tester who did not write the code.
- **Symptom.** It took 22 to 29 s and ended after the load, while a removal ran beside it.
- **Cause.** Only changes of edges were surveyed, and a derivation without a survey takes all nodes.
- **Fix.** `ChangeSurvey` also reads attribute updates and vertex tables, and gives a small base a scope even if every cell changes. The scope includes the memory of attributes and names, and the survey reserves its own. `CoordinateWriter` looks up the cells of a few vertices, since one worker would otherwise read every cell.
- **Test.** `SnapshotColumnsTest.surveysAndReadsOnlyTheCellsOfASmallChangeOfValues`.
- **Cost.** After a small change of coordinates, the note on vertices without any counts only the changed cells.
