# Voters without free inodes elected no leader

**Found by** the independent tester of disk faults.

**Symptom.** After a restart no job could be deleted, and the error did not name the cause.

**Cause.** A restart needs a new member directory of about a dozen inodes, and the reserve held only blocks. Each failed attempt also left its directory.

**Fix.** `InodeReserve` holds 128 empty files, and deletes enough for 24 free inodes before each write of the log. A member directory that never got a snapshot is deleted before the next is created. A disk with fewer than
128 free inodes counts as full, so blobs do not take the last ones. A voter that cannot write says so in the error of requests.

**Tests.** `ExhaustedDiskTest.deletesAfterARestartWithoutAFreeInode`, on tmpfs, and `InodeReserveTest`.

**Cost.** 128 inodes per voter.

## Still open: no free byte and no reserve

Release 0.1.0 kept no reserve, and cannot restart on full disks itself. A deletion must be committed before any blob goes, a commit needs a new generation, and that needs at least one block. What could supply it:

| Source | Verdict |
|---|---|
| The old log | A crash between deleting it and writing the new one loses the catalog, on all voters at once |
| The padding of its open segment | At most 256 KiB and possibly nothing, while the new log needs a snapshot and 256 KiB of its own |
| A blob | Without a catalog, a node cannot know that two other copies exist |
| Appending to the old log | Breaks the rule that protects against rolled-back disks |

These were compared by reasoning. Requests now fail with `cannot write its log` and the cause, and the cluster recovers once an operator frees a little space.
`ExhaustedDiskTest.deletesAfterARestartWithoutAFreeByteOrAReserve` is expected to fail.
