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
- **Open:** Outside the script, a cut file still loads. `TruncatedInputTest.refusesFileThatIsCutInsideItsLastWeight` is expected to fail.
