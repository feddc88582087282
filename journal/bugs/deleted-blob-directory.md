# A node whose `blobs/` was deleted reported a full disk for good

**Found by** the independent tester of disk faults.

**Cause.** `File.getUsableSpace` returns 0 for a missing path and after an I/O error. Only a write created the directory again, and a full node gets none.

**Fix.** `DiskSpace` keeps its previous sample after an error, and the periodic listing creates the directory. It also has the scrubber verify files that have returned, which used to need a restart.

**Test.** `DeviceFaultTest.deletedDirectoryIsNotFullAndReturningFilesCountAgain`.

**Cost.** None.
