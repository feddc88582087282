# The nightly script accepted a blank `times.csv` and a cut UTF-16 list

- **Found by:** the independent tester of the clients.
- **How it showed:** A file of one newline was a night without changes. A UTF-16LE list that was cut within `123` closed edge 12.
- **Cause:** The script tested only that the file is not empty, and the shell drops a final NUL byte from a command's output.
- **Fix:** It requires `edge_id` in the file, and tests the last byte that is not NUL.
- **Test:** `test_documented_script_refuses_wrong_input`.
- **Cost and limits:** A user whose id column has another name changes it in the script.
