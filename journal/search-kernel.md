# The search inside a cell

Times are thread CPU time on a 32-core AMD EPYC virtual machine that was shared with other work (load 10 to 100). Equal
runs differed by up to 50%, so only large differences mean anything. Workers were threads of one JVM, and results were
encoded but not written. Every run's first source gave the reference distance sum where one exists.

## Design

- **Buckets are a bitmap** of pending vertices with a minimum per 64-bit word. Lists per bucket would need memory that
  depends on Δ, and thousands of small queues for a wave of 500 sources. Not built, so not compared.
- **Chunks replace the light and heavy classes.** Two classes visit every vertex twice, and the visit's cache misses cost
  more than its eight arcs. Only rows of more than 64 arcs are split.
- **Hubs travel on the barrier**, which takes one superstep where a reduction to the owner and a broadcast take two.
- **Distances are 64-bit.** One code path serves both weight types. 32-bit slots would halve the memory and are untried.

## Roofline

A vertex of `transport-26` has 7.9 arcs and needs about five cache lines that are not in L2: its row start, one or two
of arcs, and its own and its neighbors' distances. At an assumed 100 ns per miss that is 500 ns without overlap and
about 50 ns with ten misses in flight, plus about 20 ns of instructions. Measured: 177 to 190 ns with encoding, which is
0.37 to 0.40 s per source on 32 balanced cores and about 0.7 s at the measured imbalance of 1.8. With float64 weights
(each divided by 7): 206 to 216 ns, but 6.0 stored bytes per vertex instead of 1.5. Three replicas of that take 1.4 s
per source on this host's one disk, so there the disk is the limit.

## Changes

| Change | Workload | ns per vertex and source |
|---|---|---|
| Load the ends of a batch's rows before relaxing them; the first load of a row was 42% of the profile | `transport-24` | 305 and 345, then 204 and 243 |
| 16 bins instead of 64 | `transport-24` | 217 against 204; rejected |
| Buckets of 1/16 of the reached arcs ([adaptive-delta.md](adaptive-delta.md)): larger visits | `transport-24` | 223 and 271, then 174 |
| Compare all arcs of a batch, then store, in case stores at data-dependent addresses serialize the misses | `transport-22`; core | 161 against 117; 291 to 325 against 274 to 364; rejected |
| Also load the middle of each row | Core | 297 to 365 against 330 to 414 |
| A table from hub to slots instead of a binary search per cell | `kronecker-22` | The search was 17% of the profile, the table is 1% |

A bin was first judged too wide once it had processed twice its initial entries. With an unbounded bucket, that processed
every pending vertex once per pass, in arbitrary order: 1.3 to 5.6 relaxations per arc on the merged core. Judging the
rate of refills after every batch gives 1.002.

## Candidates, each by itself

`transport-24`, 4 workers, one source. The variants alternated in one JVM, seven times each after a warm-up, at a host
load of about 100; separate JVMs had differed by a factor of two without any change. All gave the same distance sum.

| Variant | ns per vertex and source, median (range) | Supersteps |
|---|---|---|
| Reference | 242 (225 to 254) | 106 |
| No bucket fusion: one pass per superstep | 555 (518 to 593) | 2,109 |
| No prefetching | 363 (332 to 381) | 106 |
| One flat loop over a batch's arcs, without a branch per row; rejected | 243 (226 to 253) | 106 |
| Queueing improved vertices without a branch; rejected | 245 (189 to 272) | 106 |
| Prefetch in tighter loops: row starts and distances, then both ends of each row; chosen | 216 (185 to 228) | 106 |
| The same, and the distances of two targets per row; rejected | 216 (207 to 232) | 106 |

The profile before the last change: loading rows 27%, relaxing 30% (more than half of it the load of the target's
distance), selecting rows 16% (mostly the load of the row start), queueing 12%, finding the bucket's vertices 4%, totals
and checksum 4%. Over half is waiting for memory, which is why removing branches gained nothing. What remains is to touch
fewer cache lines, with 32-bit distances and arcs; that is untried.

Three candidates have too little to gain on `transport-26`, and were not built for it. Pull steps could save at most
the hubs' arcs, 5% of all. Frames are already varints, and 16 sources send under 60 MB in all, so neither tighter
packing nor more overlap of sending and computing can matter: sending and receiving are not among the profile's 24
largest entries. Aligned lanes need wavefronts that coincide, which holds on power-law graphs only.

## Flat candidate lists

A whole cell of `transport-23` from 300 seeds, one thread on a busy host. The variants alternated cell by cell, 80 times
each; the figures are medians in ns per vertex, without counters, hubs or ghosts. They were a throwaway program.

| Arcs | Relaxation | Distances | ns |
|---|---|---|---|
| Compressed rows, 8 bytes | A loop per row that stores every target's distance (as before) | 64 bits | 90 |
| The same | Eight arcs unrolled into a bit mask | 64 bits | 84 |
| The same | Rows expanded by vectors into one list, then one scalar loop (chosen) | 64 bits | 77 |
| The same | That, with a vector gather | 64 bits | 78 |
| Eight slots of 8 bytes per vertex | Expanded, scalar loop | 64 bits | 66 |
| The same | Expanded, gather and compress | 32 bits | 58 |
| Eight slots of 4 bytes | The same | 32 bits | 57 |

Wrong guess: that fewer bytes per arc and distance decide. With the loop per row, all five layouts took 77 to 100 ns,
in no order. The short loops were the cost: their exits are mispredicted, and they hold few cache misses in flight.

Fixed slots were not taken. One vertex in eight has more than eight arcs, dense cores have only such vertices, and a
road graph of degree 2 would need three times the memory. 32-bit distances need a second set of loops and an overflow
path, for 12%, and do nothing for float64. Both remain the next steps for integer weights.

| Later change, in a real search | ns per vertex and source |
|---|---|
| Reference, beside the variants on the same busy host | 68 to 75 |
| A loop that only loads the targets' distances, then vector comparisons into bit masks (chosen) | 63 to 65 |
| A loop that only touches the targets' distances, before the scalar selection | 68 to 71 |
| A gather in the comparison | 68 to 83 |
| No prefetch of the rows | 80 to 95 |
| Batches of 64 or 256 rows instead of 128; not queueing a candidate that lost within its batch | Within the noise |

With vectors of 128 bits the compiler allocated them: 9 GB for two sources, and 280 ns instead of 130 to 160. Such
processors use a scalar loop. With 256 and 512 bits nothing is allocated, also without type profiles.

A visit of a cell on fresh memory took 90 to 111 ns, and 61 to 71 ns on a recycled array. That led to the
[window](source-window.md). With fixed Δ of 500, 2,000 and 5,000, a search took 137, 107 and 101 ns, so visits
larger than the usual twelfth of a cell gain little.
