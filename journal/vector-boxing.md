# One JVM in a hundred boxed its vectors

On 100 machines, the index of `transport-29` took 221 s, of which 180 s at 90% progress. Depot runs took 21.8 and 13.3 s.
Every answer was right.

The first guess was the new upper levels, which run on few workers. The collectors' logs showed otherwise. The progress is
that of rank 0, which was waiting for one node that allocated 8 GB/s from its first cell on. Another node did the same
during both depot runs. In a bulk-synchronous job, one such node sets the time of all.

## Cause

A vector that a loop carries has the declared type `IntVector`. The optimizing compiler needs the exact class to replace a
call on it by an instruction, and took that class from the type profile of a call site inside the JDK. Nodes compile this
project's code at a tenth of the usual thresholds ([node-warm-up.md](node-warm-up.md)), so a kernel can be compiled before
that profile exists. It then allocates every vector, and is never compiled again.

A probe contracts and sweeps a grid of 12,100 vertices, and prints the MB that the last repetition allocates:

| JVM options | Contraction, sweep before | After |
|---|---|---|
| As on a node | 21, 0 | 21, 0 |
| Inlining of large compiled methods (the second guess) | 20, 0 | 21, 0 |
| `-XX:Tier3DelayOn=0` | 20, 0 | 20, 0 |
| Thresholds times 0.005 | 8,210, 19 | 20, 0 |
| Thresholds times 0.01, blocking compilation | 8,549, 28 | 20, 0 |
| No type profiles | 8,119, 132 | 21, 0 |

At a load average of 300, 4 of 13 further runs with the lowest thresholds still allocated up to 1,671 MB when the probe's 4
to 5 s ended. Sweeps that were given 25 s all reached 0, so those runs are taken as compilations in progress.

## Remedy

Every call on a carried vector now follows a cast to the constant exact class, or has a freshly loaded vector as its
receiver. Restoring the thresholds would only have made the race rarer. `VectorBoxingTest` runs the 32-bit kernels without
type profiles.

The same requirement keeps `IntLaneSweep` and `LongLaneSweep` apart: one generic loop would have no constant class.
