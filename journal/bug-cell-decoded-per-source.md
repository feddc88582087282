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
