# Searching a large core with sources as lanes

## Problem

Long edges or hubs leave a top graph that no level shrinks: 26 million arcs on `flights-25` and 111 million on `terminals-25`. One search per
source on a copy of it missed the cache at nearly every arc, so 500 sources took 33 s and over 60 s on 32 idle cores. `random` has no index
at all, and its plain search was 3.6 times slower than the peer.

Unless a line says otherwise, times are thread CPU time of 6 to 16 workers in one JVM, on a 32-core AMD EPYC virtual machine with a load of
15 to 70. Equal runs differed by up to a third; the counters are reliable. A *scan* is one arc relaxed for a whole row.

## Roofline

A scan of 64 lanes of 16 bits reads two cache lines. In C it takes 1.7 to 3.6 ns per vector here, and the best Java loop takes 2.0 ns per
scan in the first-level cache and 4.5 ns on 13 MB of rows. With 6 scans per arc that is 0.4 ns per arc and source. The search takes 2.5 on
`terminals` (34 arcs per row) and 7.4 on `flights` (15, and more are cut), so the work per row and the messages still dominate.

## Which rows to relax

`flights-23` and `terminals-23` are the first level's cores, and `random-22` is the whole graph. Scans per arc, with 32 lanes:

| Rule | `flights` | `terminals` | `random` | Supersteps |
|---|---|---|---|---|
| The plain search's adaptive Δ; relax only the lanes below the threshold | 12.8 | 12.1 | 18.1 | 40 to 78 |
| The same with the best fixed Δ | 9.5 | 7.7 | 9.8 | 30 to 107 |
| Adaptive Δ; relax all changed lanes of a row that has one below the threshold | 9.9 | 7.9 | 15.5 | 54 to 128 |
| The same with the best fixed Δ | 5.8 | 5.4 | 4.3 | 28 to 337 |
| **No Δ: each cell scans a share of its arcs, smallest rows first**; share 0.1 | 6.1 | 4.2 | 4.9 | 45 to 56 |
| The same with share 0.4 (`random`: 0.5) | 7.0 | 5.3 | 9.8 | 21 to 36 |

An adaptive Δ grows while the search is sparse, and then overshoots, since the frontier of a small-world graph grows exponentially. A fixed Δ
twice too large doubles the scans. The share needs no feedback, and gives every worker the same work (imbalance 1.05 to 1.21 on 32 workers).

It has a price where paths have many hops: every worker always has rows to relax, and most of that work is repeated. The core of `raster-22`
takes 26 to 42 scans and 14 to 22 ns per arc and source, against 6 to 7 ns for one search per source on a copy. So the replicated search
stays for such cores, and one that does not fit a node gets one table per source. One-way `skips-21` and `express-21` took over 1,200 ns per
distance in lanes, and 180 and 440 in the plain search.

`skips-21` with random reverse weights has neither locality nor few hops. Lanes took 3,900 ns and sent 435 bytes per distance, and the plain
search 3,500 ns and 11 bytes. The cut does not tell such a graph from `random`, so a search of the whole graph gives up after nine relaxations per arc.

## Changes

| Change | Gain by itself |
|---|---|
| 64 lanes per row instead of 32 | `flights` 14.7 to 11.8 ns per arc and source; `terminals` 5.5 to 4.9 |
| Load a batch of 32 rows and their arcs before relaxing them | 11% on both |
| Two vectors per arc with the tail in registers, and no store unless a lane improves | The loop alone 5.8 to 2.0 ns; `terminals` 4.7 to 2.5 |
| Compress and expand the lanes of a message in registers | With the line above, `random` 275 to 183 ns per distance |
| Send a row when it is relaxed, not at the end of the superstep | `random` 183 to 138 to 160 ns; `flights` sends 13% more |
| Compile the kernels during the index build | The first search in a JVM took 7 to 12 s of CPU time instead of 2.3. The warm-up itself was not timed |

Failed attempts:

- **Breadth-first order of the rows** gained nothing, although boundary vertices are in hash order. It was removed.
- **Loading the targets of a batch's arcs** first cost 3 to 10%.
- **Ranges of 256 to 4,096 rows**, which fit the second-level cache, gained nothing with 6 workers. The wrong guess was that the first loop
  waited for memory; its inner loop over the vectors was the cost. Ranges of 4,096 stay, because 32 workers moved an estimated 80 GB/s without them.

## The whole job, before the last four changes

`bin/benchmark --model SHAPE --nodes 8 --seed 811 --repeats 2 --jobs depots` on an otherwise idle machine of the same type, with one depot of each run
checked by certificate. These are the seconds of one worker's phases in the second run, added over its waves; the first run of `flights` was disturbed.

| Workload | Setup | Search | Groups and cells, or storing | Sent | Stored |
|---|---|---|---|---|---|
| `flights-25`, 500 sources | 0.4 | 12.9 | 6.2 | 18 GB | 1.6 GB |
| `terminals-25`, 500 sources | 1.0 | 22.3 | 11.7 | 7.4 GB | 3.4 GB |
| `random-24`, 64 sources | 0.7 | 19.5 | 1.0 | 58 GB | 1.5 GB |

On the busy host, GAPBS with one search per core took 370 to 570 ns per distance on a uniform random graph of scale 22. The final code took 170 ns on
`random-22` for 64 sources and about 400 ns for 16, without network and disk.

## Lane types

A block starts in 16 bits. A sum saturates, and a saturated lane is not relaxed. When only such lanes remain, all workers copy the block to
the next type and relax it once more. So no bound on the distances is needed in advance. Exact sums of two words are two vectors with a
borrow in the comparison. More words, rounded doubles and fewer than eight sources are scalar in the same table.

The second of two runs, 4 workers, in ns per distance, with 64 lanes and in the plain search: `random-20` with weights times 1,000 takes 270 and 1,450;
directed and with exact doubles, 440 and 1,400. `kronecker-20` with exact doubles takes 1,260 and 1,350, and lanes send five times the bytes, so
power-law graphs do not use this table.

## Progress

The share of the lanes that were reached was 0.92 to 0.98 after half of the time. The relaxations so far, over the usual 2.7 per arc,
are 0.61 to 0.82 at that point. On a core with many hops they still run ahead.

## Not done

- A result stores every distance of the core: 1.6 GB on `flights-25` and 3.4 GB on `terminals-25`, three times. Storing only those that a cut
  arc determines would need a search of the group in every read.
- The landmark search of power-law graphs stays separate. It relaxes 0.39 arcs per arc and stores 2 bits per distance; this table relaxes 2.4.
