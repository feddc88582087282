# An update of the reverse weight removed a self-loop

- **Found by** the independent tester of the clients.
- **Symptom.** With `--columns weight=-`, the row `3,3,3,30,` removed edge 3 instead of closing its reverse direction. No distance changed.
- **Cause.** Such a row may stand for an isolated vertex, and that case closed the forward arc even if the update had no weight column.
- **Fix.** Without that column, the forward weight stays.
- **Test.** `change-cases.txt`, "self-loop beside an ignored weight".
- **Cost.** None.
