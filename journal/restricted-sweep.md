# Tables: sweeping only what the targets depend on

A table of 500 depots by 10,000 targets took 3.6 s on `transport-25`, against a depot run of about 1.7 s. It has a few dozen targets
in a cell of 175,000 vertices, but swept every cell whole, because the stored checksum covers the whole cell.

## What the checksums must cover

Damage on disk is the job of the blobs' CRC-32C, which covers every byte that a read uses. The checksum of the distances covers
the decoding: a wrong index, a wrong column, a fault in a sweep.

| Option | Outcome |
|---|---|
| A checksum per block of positions | Not built: the ancestors of a target lie in many blocks, and it would multiply the result's size |
| Restrict the group and the cell, and rely on the CRC | Not built: nothing would verify the decoding |
| Sweep the group whole; restrict the cell; sweep the cell whole for sources with stored seeds and for one more | Chosen |

So every stored distance that a table uses still enters a verified checksum. The cell's program is verified by one source
only, beside its CRC: a change in memory of an arc that this source does not use would pass. A test flips 2,000 single bits
of a wave without a CRC, and no table is wrong.

The restricted sweep is an ordinary `SweepProgram`, found by a liveness scan over the reused slots, so it needs no kernel of its own.

## Gain

`bin/benchmark --scale 24 --seed 303 --nodes 8 --oracle-sources 4 --repeats 2 --jobs reads,tables` on an idle 32-core AMD EPYC,
alternately, in seconds. One more run of the old version exceeded the limit of 110 s, and its output was lost.

| | Whole sweeps (e120bbd) | Restricted (c95be56) |
|---|---|---|
| First table | 1.55, 1.50 | 2.28, 1.38, 1.32 |
| Second table | 1.01, 1.35 | 0.70, 0.67, 0.73 |
| The depot run before the second | 1.28, 1.29 | 1.79, 1.38, 1.19 |

The second column includes the [changes to id resolution](vertex-resolution.md), which were not timed apart. A tenfold gain was
expected, and it is 1.7. In a profile on a shared host (`transport-22`), the restricted sweep is 9% of a piece's samples, and the group's sweep
68%: each cell of a group repeats it, and half of it is decoding and transposing the stored columns. Restricting it
too would save at most its relaxations, and lose the checksum. A piece per group would remove the repetition, but the cells of a
group are stored on different nodes. The first table gains little; it also decodes index parts on nodes that did not run them.

On `transport-26` (seed 302, 8 nodes of 3 threads) the only run had a load average of 100 to 240 on 32 cores, so it shows
correct answers and little else: the first table took 15.6 s, after a depot run of 16.2 s.

## Later: one sweep of the group, and fewer whole sweeps

A task now takes [all cells of a group](scatter-gather.md). The whole sweeps that verify were then 66% of its samples on `transport-24`, because each depot got one.
A depot's seeds are now verified by repeating its upward search, and one cell per task gets a whole sweep, since a faulty decoder shows in any. The first change took
the nodes from 9.6 to 5.1 s of user time on a busy host; the second removes another 23% of the samples.

The test that flips bits found that a source whose seeds are lost altogether passed as one from outside. Its stored minimum of 0 now selects it for a whole sweep.

`verify` reads 16 sources in one SIMD sweep, and sorts a cell's edges by source, since in the order of their weights each missed the cache. For 64 sources of `transport-24`
on a busy host, the nodes took 118 CPU seconds before, 94 with the first change and 83 with both, one run each.

Later, distances and sparse tables were [searched from their targets](target-labels.md), which replaced the whole sweeps of groups and the restricted sweep.
