# Near the least memory a depot run took 95 times as long

**Found by** the measurements of [the memory estimates](priorities-and-memory.md).

**Symptom.** 500 depots on `transport-21` took 57 s in 96 MiB, and 0.6 s in 2 GiB.

**Cause.** Each source's upward search was a task that loaded its cell through the cache. A small cache did not keep the cell, so it was decoded once per source: 13 of 14 stack samples were in that decoding.

**Fix.** If the programs of all cells exceed half of the memory, one task runs all of a wave's searches in a cell. With more memory nothing changes, so the searches of one cell still run in parallel.

| Processor time of a restarted node, one run each on a busy host | Ample heap | 96 MiB before | 96 MiB after |
|---|---|---|---|
| 1,024 sources on `float-18`, one thread | 8 s | 87 s | 13 s |
| 500 depots on `transport-21`, four threads | 7 to 8 s; 1.2 s once warm, before and after | 96 s | 27 s |

**Test.** `IndexedWaveTest.loadsACellOnceForAllOfItsSourcesInLittleMemory` counts the loads. It replaces a test of processor time, which depended on the compiler and the collector.

**Cost.** A wave's plan has one more field. What remains is in the manual: narrow waves each decode every cell.

**Review of the test**, by a developer who did not write the change. The counter fails without the fix, but is less strict: it covers one wave, and the timed test allowed a whole job three times its usual time.
Restored, that test failed with 24 s against 5.9 s, in part because only the small node was restarted.

| Processor time of 1,024 sources on `float-18`, three runs on a busy host | 512 MiB, 4 waves | 96 MiB, 16 waves |
|---|---|---|
| First search after a restart | 8.3 to 10.9 s | 20.2 to 22.4 s |
| Second search | 4.2 to 4.6 s | 15.7 to 19.0 s |

**Open.** A warm node thus still takes about four times as long. No fix was tried. `SmallHeapSpeedTest.keepsItsSpeedNearTheLeastMemory` is expected to fail at the original factor of 3, which it applies to the number of waves,
since that does not vary. It fails the build if the processor time after a restart grows sevenfold.
