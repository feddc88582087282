# The nightly script refused an empty file with a byte order mark

- **Found by** the independent tester of the clients.
- **Symptom.** A night without closures ended with "no final newline", if the file was UTF-16 or had the mark of UTF-8.
- **Cause.** The check took the mark's last byte for a cut row.
- **Fix.** The script removes the mark first.
- **Test.** `test_documented_script_refuses_wrong_input`.
- **Cost.** None.
