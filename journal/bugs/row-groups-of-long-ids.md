# A table with long ids exceeded a worker's memory

- **Found by** the independent tester of the clients.
- **Symptom.** Python's load of 134,680 edges with ids of 1,000 bytes failed on nodes of 700 MiB. The same rows loaded from CSV.
- **Cause.** The client wrote row groups of a fixed row count, and a worker holds a whole column chunk.
- **Fix.** A row group is halved until no column has more than 16 MiB.
- **Test.** `test_bounds_row_groups_of_long_ids`.
- **Cost.** The content digest of such a table changes, so `if_absent` does not match a snapshot that an earlier client loaded from it.
