# Sources as lanes on power-law graphs

64 sources on `kronecker-26` should take at most 24 s, half the time of GAPBS. Separate searches on the pruned graph
([landmark-pruning.md](landmark-pruning.md)) took 15 core-seconds per source, or 30 s before any result was written, and
the profile was cache misses. The result, at about 10 bits per distance, would be another 5 GB of disk writes.

Unless a table says otherwise, times are thread CPU time of workers in one JVM, on a 32-core AMD EPYC virtual machine
shared with other work (load 25 to 250). Equal runs differed by up to 70%, so pairs were run at the same time.

## Design

**Store savings, not distances.** With D the distance from the top hub, d(s, v) is at most D(s) + D(v), and on
`kronecker-26` it is only 1.4 less on average. A lane holds that difference. This one change of variable gives:

- A proof of the lane width. A saving is at most 2 D(s): 7 to 10 bits per lane with the guard bit, and no overflow check.
- Less work. An arc whose reduced weight reaches the row's largest saving is skipped without touching its target, and a
  vertex with no better arc is never queued. A wave relaxes 31 M arcs for all 64 sources; one source had scanned 62 M.
- The alignment of the lanes, and a natural split into light and heavy arcs: all lanes of v are final at key D(v).
- Messages that pack to 2 or 3 bits per lane (1.5 MB per source instead of 40), and results of 1.9 bits per distance.

**Lanes inside 64-bit words, not vector registers.** A row is about 13 words, so a merge costs less than its cache miss.
One code path then serves every width from 2 to 63 bits, where the Vector API needs a class per element type, is slow
until fully compiled, and depends on the instruction set. A vector version was not built.

**Masks of changed lanes** make a row whose lanes arrive separately cost one word per relaxation, not the whole row.

**Hubs go to their owner first**, which broadcasts the merged row on the next barrier. That takes two supersteps per hub
hop, but a barrier's operand does not grow with the number of workers that propose the same hub.

## Roofline

Per wave of 64 on 32 cores:

| Part | Estimate | Seconds |
|---|---|---|
| Relaxing | 31 M arcs and about 15 M mirror updates, 3 cache lines each; 60 ns with overlap | 0.09 |
| Queue | About 15 M entries; 100 ns | 0.05 |
| Checksums, totals, encoding | 1.4 G distances; 2 ns | 0.09 |
| Disk | 3 copies of 328 MB at 0.2 to 1.1 GB/s | 0.9 to 5 |
| Network between machines | 98 MB of frames and 656 MB of replicas over 56 connections of 80 MiB/s; 76 barriers of 2 ms | 0.3 |

So the disk is the floor on one host. By the CPU times below, the processor work is about 1.4 s, six times its estimate: on `kronecker-22` the
heap is 27% of the profile and the passes over the distances are about 35%. A radix queue and one fused pass are untried.

## The whole job

`bin/benchmark --model kronecker --scale 26 --seed 7 --nodes 8 --jobs depots,one-source --sources 64`, commit 85b1e36,
on an otherwise idle machine of the same type; three fresh clusters. Seed 7 was not used for tuning. One source of each
job was checked by certificate, and all against the earlier runs.

| Job | Seconds, submit to complete |
|---|---|
| 64 sources, first job (reads the cells, prunes, compiles) | 9.2, 9.7, 8.5 |
| 64 sources, later jobs | 2.9, 3.1, 2.8, 2.9, 2.8, 2.8 |
| One source, after those | 0.75 to 1.19 |

A later job has 76 supersteps, 0.39 relaxations per arc and an imbalance of 1.40. Its frames average 1.9 KB, because it
sends only 98 MB. GAPBS was not run on that machine; its recorded 0.76 to 0.91 s per source is 49 to 58 s. The job was not
timed between separate machines. Each of these loads also built an index for 27 to 33 s that was then unused; such a
snapshot now gets none.

## Changes

| Change | Workload | Before | After |
|---|---|---|---|
| Lanes of savings | `kronecker-26`, ns per vertex and source | 596 (an earlier run) | 73 |
| Let the arc limit grow while the first bucket's distances tie | `kronecker-22` with unit weights, supersteps | 14,766 | 84 |
| The same, together with repeats counted per lane and no pending key reported below the scanned row's | `kronecker-26`, supersteps | 501 (32 workers) | 79 (16) |
| Prefetch in batches, adjacent fields, keys inside the heap (measured together) | `kronecker-22`, ns per vertex and source | 50 to 57 | 37 to 42 |
| Unary codes of the rank by frequency instead of bit packing | `kronecker-22`, bits per distance | 3.09 | 2.16 |
| Transpose a cell's rows in tiles | `kronecker-22` | | No measurable change |

The entropy of a column on `kronecker-26` is 1.63 bits, and the reference adds 0.16. Plain unary codes would take 2.4
bits, because the most frequent saving is 1 or 2. A dictionary of a cell's distinct rows was rejected by count: 47% of the
rows are distinct, which gives about 1.7 bits for a hash of every row and a second column in every read.

## When to use lanes

The topology of `kronecker-22` with other weights, in ns per vertex and source, after only the first change above:

| Weights | Arcs kept | Separate searches, pruned | 4 lanes | 64 lanes |
|---|---|---|---|---|
| 1 to 10^9 | 12% | 908 | 256 | 81 |
| Log-uniform over 12 orders | 13% | 621 | 341 | 138 |
| 1 to 10 | 38% | 924 | 259 | 87 |
| 10^5 to 10^6 | 51% | 1,748 | 700 | 170 |
| 500 to 1,000 | 99.5% | 1,840 | 1,189 | 315 |
| All 1 | 99.5% | 749 | 1,244; 564 after the arc limit's fix | 184 |
| A uniform random graph with one hub, 1 to 10^6 | 66% | 5,989 | 3,886 | 1,056 |
| `transport-22`, forced (first job) | 97% | 385 | 3,198 | |

Wrong guess: that lanes pay only where pruning removes most arcs, which was the first rule. They pay for all these
weights, and lose by a factor of 8 where paths have many hops. The rule is therefore topological: half of the edges,
before and after pruning, touch a hub or leave their cell. After pruning that share is 79% on `kronecker-26` and 2.5% on
`transport-22`. A graph that fails the rule is no longer pruned at all. The share before pruning was later raised to three
quarters, for the `medium-hubs` workload ([scale-failures.md](scale-failures.md)).

## Directed graphs

A second search, on reversed arcs, gives each vertex's distance A to the landmark, and the bound becomes A(s) + D(v).
Vertices that the landmark does not reach, or that do not reach it, get a value above the sum of the weights between
such vertices. A wave with such a source has wider lanes, which was accepted instead of a third search for a tighter bound.

`kronecker-20` loaded as directed, 64 sources, 16 workers in one JVM on a shared host, with equal distance sums:

| | Sent in frames | Barrier operands | Supersteps |
|---|---|---|---|
| Separate searches | 92 MB | 39 MB | 49 |
| Lanes, first job | 25 MB | 2.7 MB | 147 |
| Lanes, pruned graph cached | 3 MB | 1 MB | 50 |

In a new JVM the separate searches took 35 CPU seconds and the first job in lanes 10; later jobs in lanes took 1.3 to 1.9.

## The first job

The first job on `kronecker-26` took 10.5 s and later ones 3.6 s. Beside the compilation of the lanes, it read every cell,
filtered it and searched from the landmark: on `kronecker-22` that is 45 of its 121 supersteps and 55 of its 71 MB.
The index step of such a snapshot did nothing. It now prunes the graph and runs a discarded wave of 16 sources. That moves
work rather than saving it, and a snapshot that is only used for trees pays it for nothing.
