# A file or directory that changed during its load gave rows of two versions

**Found by** the independent testers of input formats and of derived snapshots, who replaced files while they were read.

**Cause.** The nodes opened an imported path for every read, and compared only its size. The Java client compared size and modification time before
a read, but not after. Neither client noticed a replacement with the same size and time, or a part that was added.

**Fix.** A file's version is its size, inode, modification time and status change time. All files of a load are recorded before any is read, and compared
after each read and at the end, when directories are also listed again. So the versions that were read all existed at one instant. Each node compares with
its own record (`ImportVersions`), because nodes may have their own copies. The record spans the fingerprint and the parsing. Redirected standard input,
open Python files and the files of a `pyarrow.dataset` are checked too.

A file may also be at different versions on different nodes, while it is distributed. If its versions differ, each node hashes its whole copy
(`ImportCopyValidator`). Shared storage shows one version, and is not read again.

One descriptor per file was rejected: it does not cover a rewrite in place, and a load may have more parts than descriptors.

**Tests.** `ChangedImportTest`, `InputSourceTest`, `LoadFilesTest` and `test_refuses_directory_that_changes_during_upload`.

**Cost.** One `stat` per read, and three per imported file and worker. A `chmod` or a new hard link during a load also fails it.

**Left.** A writer that rests for the whole load cannot be seen: its file is [a cut one](nightly-cut-file.md).
