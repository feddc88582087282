# A power loss after an export could bring the previous file back

- **Found by** a reading of the code; not reproduced with a power loss.
- **Cause.** The command line and both clients synced the new file, but not the directory after the rename.
- **Fix.** They sync the directory, unless it may not be opened for reading. The nodes' own renames already did.
- **Test.** `OutputFilesTest` and `test_syncs_the_directory_after_the_rename` record the syncs.
- **Cost.** One `fsync` per file.
