# A power loss during a log write left the cluster without a leader

**Found by** the independent tester of the operator's tools.

**Symptom.** All machines lost power while three voters were syncing a batch, and its later pages had reached the disks without the first.
The three logs counted as damaged, although they had every commit.

**Cause.** `StoredLog` took any valid entry after an invalid one for proof of damage. That was new in d1ae327e.

**Fix.** A gap ends the log if it is beyond the commit mark, in the open segment, within the 128 entries that Ratis writes between two syncs, and has
a sector of zeros. The mark trails, so that alone would let a zeroed sector hide commits. The log therefore also reports the last commit that the entries after the gap
record, and `RecoveryRules` refuses until some log reaches it. After a pure power loss one always does, since a majority has synced each commit.

**Test.** `TornWriteTest`.

**Rejected.** Calling a gap damage whenever its commit follows: a lagging follower receives an entry and its commit in one write, so with two empty disks the
cluster would not recover.

## A zeroed sector passed as a torn write

**Symptom.** A zeroed sector or an invalid end beyond the commit mark hid an acknowledged entry, if no log recorded its commit. The recovery forgot it.

**Cause.** The segment has the same bytes in both cases, so only a second write, after the sync, can tell them apart.

**Fix.** A member has a `sync-mark`, which a follower syncs before it acknowledges entries, and a leader before it responds. A log that ends before it is damaged.
The mark is lowered before a new leader's entries or a snapshot replace acknowledged entries. It is ignored in a copy, whose files may be of different moments.
A failed write of the mark leaves the earlier value, and does not fail the entry.

**Tests.** `zeroedCommitThatNoLogRecordsIsNotForgotten` and `logWhoseAcknowledgedEntriesALeaderReplacedIsNotDamaged` in `TornWriteTest`.
The tests that turn synced entries into a torn write reset both marks.

**Cost.** A commit waits for three syncs in a row instead of one. A new log has one more file.
