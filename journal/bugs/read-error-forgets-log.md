# A voter forgot its intact log after a read error

**Found by** the independent tester of the core; the other rows by reading the code.

**Symptom.** Reads and writes failed with EIO for 4 s, on all five disks or on one while two machines were down. No leader was elected until the nodes restarted.

**Cause.** The files of `raft/` were read once, and any `IOException` counted as a missing or damaged file.

**Fix.** Only a missing file or a wrong checksum proves damage (`CheckedFile.provesDamage`). After another error, each round without a leader tries again.

| Failed | Before | Now, until the retry succeeds |
|---|---|---|
| A read of a log | It was forgotten, and deleted after a join | The report has `logUnreadable`. A join moves the log to `retained-*` |
| The restore from memory | The last copy of the entries was dropped | It stays pending, unless a new member or a replay takes the state |
| A read of a mark or of `creation-time` | A shortened log passed as complete, and a backup as an original | The log is unreadable |
| A read of `promise` | It counted as 0, and a lower one could overwrite it | No seal is accepted. The file is replaced once a leader has committed the node's new member |
| A read of `rebuild-promise` | The rebuild was forgotten | The node reports an upper bound |
| The listing of `raft/` | The process could never be a voter | As for a log |

A log that returns must contradict nothing that was decided without it. A node with `logUnreadable` is therefore no holder, does not show that copies are current
or that a later history was discarded, and joins no leader of an earlier generation. While it responds, no cluster is bootstrapped, and only a lossless rebuild is accepted.

**Test.** `ReadErrorTest`. It uses ELOOP, which Java reports like EIO. The tester's cases on a FUSE disk now elect a leader.

**Cost.** One more field in a report. A permanent read error looks like a transient one: where the other voters are too few, an operator must move the file away or stop the node.
A retry blocks surveys, so the next one waits ten times as long as it took, at most 30 s.
