# Voters with no free byte and no reserve elected no leader

**Found by** the developer of the disk reserve, who listed it as a limit.

**Symptom.** Release 0.1.0 kept no reserve. After a restart on full disks, every request failed with `cannot write its log`, so nothing could be deleted.

**Cause.** A deletion needs a commit, a commit needs a new generation, and that needed a snapshot, a few small files and 256 KiB of padding in its first segment.

**Fix.** On a disk with less than 256 KiB free, a voter cuts the zeros off the open segment of its stopped log, which changes no entry. A new log takes at most a sixteenth of the free space as padding.

**Tests.** `ExhaustedDiskTest.deletesAfterARestartWithoutAFreeByteOrAReserve`, on tmpfs, and `VoterDiskFaultTest.removesOnlyThePaddingOfASegment`. Five processes on full ext4 disks also deleted a job, after SIGKILL and after SIGTERM.

**Cost.** A log that starts on a disk with less than 4 MiB free extends its segments in smaller steps.

**Still open.** The padding is at most 256 KiB, and shrinks as entries are added, so the catalog may not fit. A durable commit needs at least one block, and the rest of the disk has none to give:

| Source | Verdict, by reasoning |
|---|---|
| The old log | A crash between deleting it and writing the new one loses the catalog, on all voters at once |
| A blob | Without a catalog, a node cannot know that two other copies exist and will stay |
| Appending to the old log | Needs a block too, and breaks the rule that protects against rolled-back disks |

The cluster recovers once an operator frees a little space. `ExhaustedDiskTest.deletesWithoutAReserveOrPadding` is expected to fail.
