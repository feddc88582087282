# The copies on a dead disk counted while they were in the page cache

**Found by** the independent tester of disk faults, who made every request to a loop device fail.

**Symptom.** The node was excluded with `failing_disk`, but the status said `redundancy full`. The loss of two other machines then lost a snapshot.

**Cause.** The scrubber, and the check of an existing copy before a duplicate write or a repair, read through the page cache. A copy also had to fail in two passes.

**Fix.** Both evict the file first. The first I/O error of any read unlists a copy, and a lost copy or a failed write starts a pass within a second. While a read of the
scrubber has hung for 10 s, the node lists nothing and refuses writes. A copy that is readable again is synced and listed, and the leader is told.
The node decides, not the leader: a read-only disk is `failing_disk` too, but its copies are real.

**Test.** `DeviceFaultTest`. `BlobStoreTest` asserted that a copy stays listed after one failed read; it now asserts the opposite.

**Cost.** Scrubbing now causes real reads. A transient error, such as too many open files, can cause a needless repair. Two more threads per node.
