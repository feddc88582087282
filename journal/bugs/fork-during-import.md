# A process forked during the first download of another thread hung

- **Found by** the independent tester of the clients.
- **Symptom.** The first download of the child never returned.
- **Cause.** The Python client imported pandas and pyarrow inside its methods, and the child inherited the lock of an unfinished import.
- **Fix.** They are imported with the package, as are the modules that their first conversion imports.
- **Test.** `test_calls_import_no_table_library`.
- **Cost.** `import deltaspan` takes 0.7 s of processor time instead of 0.3 s.
