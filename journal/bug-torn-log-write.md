# A power loss during a log write left the cluster without a leader

**Found by** the independent tester of the operator's tools.

**Symptom.** All machines lost power while three voters were syncing a batch, and its later pages had reached the disks without the first.
The three logs counted as damaged, although they had every commit.

**Cause.** `StoredLog` took any valid entry after an invalid one for proof of damage. That was new in d1ae327e.

**Fix.** A gap ends the log if it is beyond the commit mark, in the open segment, within the 128 entries that Ratis writes between two syncs, and has
a sector of zeros. The mark trails, so that alone would let a zeroed sector hide commits. The log therefore also reports the last commit that the entries after the gap
record, and `RecoveryRules` refuses until some log reaches it. After a pure power loss one always does, since a majority has synced each commit.

**Test.** `TornWriteTest`.

**Cost.** A zeroed sector beyond the mark is indistinguishable from a torn write if no log records a commit at or after it, as an invalid end already was.
This is open: `TornWriteTest.zeroedCommitThatNoLogRecordsIsNotForgotten`.

**Rejected.** Calling a gap damage whenever its commit follows: a lagging follower receives an entry and its commit in one write, so with two empty disks the
cluster would not recover. A mark that is synced before each acknowledgement would be exact, and would add a second sync to each commit.
