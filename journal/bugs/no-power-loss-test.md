# No test dropped unsynced writes, and three could skip in CI

- **Found by** the independent check's review of the tests.
- **Symptom.** SIGKILL keeps the page cache, so a missing fsync passed every test. The tests of full disks and of restored files skipped silently on a host without their features.
- **Fix.** `PowerLossTest` puts each node on ext4 on a loop device. After a load, and again after jobs, a deletion and a submission, it kills all nodes and shuts the file systems down without
  a flush. The second time it also wipes two disks. Everything acknowledged must be there, and equal Dijkstra's and Kruskal's results. `HostRequirements` fails a test in CI where it would skip.
- **Check of the test.** It requires that a file of its own, written without a sync, is lost. With the fsync removed from `DurableFiles.writeFile`, it failed: the snapshot had no copy left.
  The fsync of the Raft log is inside Ratis, and was not removed.
- **Rejected on paper.** A copy of the mounted image is not atomic while the kernel writes back. A FUSE file system or a preloaded library would add a program in another language.
- **What failed.** One run found a disk busy right after the kill, probably because a killed process counts as ended before its files are closed. The unmount now waits.
- **Cost.** About a minute on an overloaded host, root, and the package `xfsprogs`.
- **Left.** A missing sync of a directory can pass, since any fsync commits the journal of ext4.
