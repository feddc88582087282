# Damage under a Raft log went unnoticed, and a restart dropped later commits

**Found by** the independent tester of disk faults, who flipped one bit in the image of each voter's loop device.

**Symptom.** No running voter noticed. After a reboot the cluster had an empty catalog and `redundancy full`.

**Cause.** The scrubber reread the files through the page cache, and its own passes kept them there. At a start, any invalid entry of the last
segment was taken for an interrupted write, and the entries before it for the whole log.

**Fix.** `PageCache.evictFile` precedes every verification: of the Raft files, `node.json`, the credentials and blobs. `SegmentFile` searches
the rest of a segment after an invalid entry; a valid one there makes the log damaged. That misses a lost suffix, so `CommitMark` stores the last
index that was flushed and committed. A damaged log counts only in a rebuild, which then starts suspended, and is retained. Requests without a
leader now carry the voters' reason.

**Tests.** `VoterDiskFaultTest`: the scrubber's reads in `/proc/self/task/*/io`, flipped bits and zeroed suffixes at every few offsets, and recoveries with two and five damaged logs.

**What failed.** `O_DIRECT` was rejected on paper: every reader would need aligned buffers, and some file systems refuse it. The tester's script flips padding on
four voters, because the first repair starts a new segment; with a bit of each current first entry, all five logged the damage within 11 s.

**Cost.** One new optional file of 16 bytes per member. A power loss that stores a later page of one unsynced batch but not an earlier one makes that log count as damaged.
Damage to the very last entries, beyond the mark, still looks like an interrupted write; it matters only on three voters at once.
