# A voter's scrubber logged errors of Ratis

**Found by** the fifth independent check, once, in a log that was not kept.

**Cause**, from the code; the race was not reproduced. The scrubber listed a running server's segments with `LogSegmentPath.matchLogSegment`, which deletes an open segment of length 0.
A segment that is renamed between the scrubber's own check and that call also has length 0, so Ratis tried to delete it and logged the failure. Its reader also logs when it meets a write in progress.

**Fix.** `SegmentFile` parses names and entries itself. It changes no file and logs nothing.

**Test.** `VoterDiskFaultTest.readingSegmentsChangesNoFile` pins that for an empty open segment. It does not show the race.

**Cost.** The project now depends on the layout of a segment, which every recovery test exercises.
