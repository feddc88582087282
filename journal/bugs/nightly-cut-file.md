# The nightly script accepted an empty or cut file

- **Found by:** a review of the manual's caveats.
- **How it showed:** A `times.csv` of 0 bytes gave the base's distances, and one cut within its last weight gave wrong ones, with exit code
  0.
- **Cause:** A regular file needs no final newline, and a change file may be empty. Both are right for ordinary files, but not for those of
  an unattended transfer.
- **Fix:** The script requires the header of `times.csv`, and a final newline in its three files.
- **Test:** `test_documented_script_refuses_wrong_input` runs the script of the manual as written.
- **Cost and limits:** A night without new weights needs a header. No fix is possible for a cut exactly at a row's end, or an emptied
  `closures.txt`: these have the same bytes as a valid shorter list.

## Outside the script

**Fixed: a cut before the last column.** A row may omit ignored columns at its end, so `2,3,4`, cut from `2,3,45,road`, loaded. A last row that lacks both its newline and a column that
the 100 rows before it fill is refused (`TruncatedInputTest.refusesFileThatIsCutBeforeItsLastColumn`; `loadsCompleteFilesWithoutAFinalNewline` has the files that resemble it).
The cost is that such a row, if typed by hand, needs a newline or `--allow-missing-newline`. A cut in the first 100 rows of a file or of a chunk is not seen.
The independent tester of the input found that an empty last column hid the cut. Now any missing column counts (`refusesFileThatIsCutBeforeAFilledColumnAndAnEmptyOne`).

**Open: a cut before a sparse column,** found by the same tester. Counting the fields of the 100 rows instead of their values was tried. It finds the cut, but refuses a spreadsheet's export
with a sparse column, or with trailing separators, to which `2,3,4` was appended by hand. That file has the same bytes, so the rule was dropped. `refusesFileThatIsCutBeforeASparseColumn` is expected to fail.

**No fix is possible for a cut inside the last field.** `1,2,3\n2,3,45\n`, cut after 11 bytes, is the complete file `1,2,3\n2,3,4`, as an editor or `"\n".join(rows)` writes it. Two rules
were tried on every cut of the last field in 2,000 rows of each of four real networks, and on the complete rows:

| The last field, without a newline, has | Cuts found | Why it was dropped |
|---|---|---|
| Fewer decimals than the 100 before it, which agree | All 7,278 in the file with one decimal; none of 18,239 in the three with integers | In the loader, it refused a valid row `2,3,4` that was appended to such a file |
| Fewer characters than each of the 100 before it | 17,105 of 25,517 | It refused 11 of 8,000 complete files |

`TruncatedInputTest.refusesFileThatIsCutInsideItsLastWeight` is expected to fail.
