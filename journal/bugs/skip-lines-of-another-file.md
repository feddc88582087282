# A title above one file cost another its first row

- **Found by** a model tester who did not write the code.
- **Symptom.** `--skip-lines 1` for the title of the new weights also skipped the first removed edge, and it did not reach `--vertices`.
- **Cause.** The option applied to all files alike.
- **Fix.** Among several files, it spares those whose header it would skip. `SkipLinesOption` refuses a skipped line that fits its table if the option may be meant for another file.
- **Test.** `TableContractTest.skipsNoRowOfOneFileForTheTitleOfAnother`.
- **Cost.** Two tables without headers can no longer both skip a line that looks like a row.
