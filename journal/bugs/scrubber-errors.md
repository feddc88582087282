# A voter's scrubber logged errors of Ratis

**Found by** the fifth independent check, once, in a log that was not kept.

**Cause**, from the code; the race was not reproduced. The scrubber listed a running server's segments with `LogSegmentPath.matchLogSegment`, which deletes an open segment of length 0.
A segment that is renamed between the scrubber's own check and that call also has length 0, so Ratis tried to delete it and logged the failure. Its reader also logs when it meets a write in progress.

**Fix.** `SegmentFile` parses names and entries itself. It changes no file and logs nothing.

**Test.** `VoterDiskFaultTest.readingSegmentsChangesNoFile` pins that for an empty open segment. It does not show the race.

**Cost.** The project now depends on the layout of a segment, which every recovery test exercises.

## A term that was being stored counted as damage

**Found by** a developer, from the code. Ratis replaces `raft-meta` before it updates its copy of the term. A thread that stalls in between made the voter give up its intact log.

**Fix.** A later term in the file is no damage. `VoterRedundancyTest.termThatIsBeingStoredIsNoDamage` plants that state.

**Lead.** A stall between a truncation and the update of the flushed index may do the same; that was not reproduced.
