# A damaged copy counted for hours

**Found by** the developer of the scrubber, who listed it as a limit.

**Cause.** The scrubber read 4 MiB/s, whatever the disk could do.

**Fix.** After each MiB it pauses nine times as long as the read took, but no longer than before. It thus uses a tenth of the disk's time, and yields to real work. A lost copy or a failed write starts the next pass
within a second. With scaled timeouts the pauses and the interval grow, since many nodes then share one disk.

**Measured** with five nodes on a loaded host, and about 300 MiB on one node: a flipped bit in its last, middle and first copy was found after 62, 51 and 46 s before, and after 7, 3 and 4 s now.

**Test.** None for the rate, which only a timed test could show. `DeviceFaultTest` covers the passes.

**What remains.** Silent damage cannot be known before its bytes are read, so a copy still counts for up to one pass: ten times one read of the node's copies.
`DeviceFaultTest.silentlyDamagedCopyStopsCountingBeforeItIsRead` is expected to fail.

**Cost.** Up to a tenth of a disk and of one processor per node while a pass runs.
