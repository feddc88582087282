# A restore without preserved times passed as the original log

- **Found by** the independent tester of 82c7b88b.
- **Symptom.** After `rsync -rlp --checksum --delete`, a job id was reused, and a rebuild reported that no commit was missing.
- **Cause.** Equal creation and modification times meant a file system without creation times, but a small copy gets both within one clock tick.
- **Fix.** The directory's times count as evidence too.
- **Test.** `TornWriteTest.incrementalRestoreThatKeepsTheIdentityIsACopy`.
- **Cost.** None.
