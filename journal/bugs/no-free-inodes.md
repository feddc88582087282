# Voters without free inodes elected no leader

**Found by** the independent tester of disk faults.

**Symptom.** After a restart no job could be deleted, and the error did not name the cause.

**Cause.** A restart needs a new member directory of about a dozen inodes, and the reserve held only blocks. Each failed attempt also left its directory.

**Fix.** `InodeReserve` holds 128 empty files, and deletes enough for 24 free inodes before each write of the log. A member directory that never got a snapshot is deleted before the next is created. A disk with fewer than
128 free inodes counts as full, so blobs do not take the last ones. A voter that cannot write says so in the error of requests.

**Tests.** `ExhaustedDiskTest.deletesAfterARestartWithoutAFreeInode`, on tmpfs, and `InodeReserveTest`.

**Cost.** 128 inodes per voter.

Disks without a free byte or a reserve have [their own entry](full-disk-without-reserve.md).
