# An import loaded a fragment if one node lacked a part

- **Found by** the independent tester of the input.
- **Symptom.** The load succeeded with half of the edges if the listing node had the incomplete copy. Copies of equal size and modification time loaded as a mix.
- **Cause.** One worker listed the directory, and only different modification times led to a comparison.
- **Fix.** Each node lists its own copy. Contents are compared unless the inode and the status change time agree too, as on shared storage.
- **Test.** `ChangedImportTest`.
- **Cost.** Each node lists the directories, and reads all of its own copies even if `rsync -a` has kept their times.
