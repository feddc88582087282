# Ties and exact weights in the contraction

Two problems had one cause. `DistanceMatrix` has 32-bit entries and rounded larger weights up, which hid ties: with all
weights times 100,003, the cells of `layers-20` kept 27% of the vertices instead of 2.8%. And exact sums of doubles have
two or more words, which no lane holds.

The host was busy (load 20 to 50 on 32 cores), so times vary by 30%; counts are exact. "Cell" times are the best of five
in a warm JVM, in µs of thread CPU time per vertex.

## Options for exact comparisons

| Option | Verdict |
|---|---|
| Key words with a safety margin only | Loses every tie, as the rounding did |
| A matrix of 64-bit entries, or of pairs | Not built. The pair kernel costs 4 to 7 times the 32-bit one in a prototype, and the matrices are 44% of the build, which every graph of doubles would pay. Three words would need another kernel |
| **The rounded matrix, and exact sums only for near ties** | Chosen |

A comparison within 16 units (plus 2^-22 of the length) goes to `ExactLengths`. It follows the arcs that the matrix shows
to be nearly tight, adds their exact weights, and memoizes each entry for the region. One kernel serves any word count.

A weight of several words stays one long in all arc lists: 36 leading bits of its double, and an index into a pool.
So the contraction has no second code path, and most tests never read the pool.

| Cell of | Before | After | Core vertices before, after |
|---|---|---|---|
| `transport-20`, old and new at the same time, six runs each | 6.4 to 8.7 | 5.7 to 7.4 | 4,079; 3,936 |
| The same, three runs in turn on two of those cells | 5.8 to 7.2 | 6.7 to 7.8 | 3,042; 2,947 |
| `transport-20` times 1,000 | 6.6 to 8.1 | 5.1 to 7.3 | 1,532; 1,492 |
| `transport-20` divided by 7, two words | | 7.9 | 1,465 |
| `layers-20` | 17.7 | 14.2 | 3,738; 3,289 |
| `layers-20` divided by 7 | | 23.9 | 3,366 |

A fault found by reading: two sums that both saturate compare as equal, so an arc of weight `OVERFLOW` could have been
its own witness. A saturated candidate is no witness.

## Each change by itself, on `layers-20`

| Variant | Vertices that the cells leave | Times 100,003 | Sweep arcs per vertex | `transport-20`: sweep arcs |
|---|---|---|---|---|
| Before | 29,610 | 279,801 | 8.01 | 7.51 |
| Exact near ties | 29,610 | 29,740 | 8.01 | 7.51 |
| And arcs pruned on ties | 29,430 | 29,426 | 6.77 | 7.49 |
| And an edge growth of 10 | 24,836 | 24,968 | 7.16 | 7.60 |
| And ties counted in every priority | 25,042 | 24,982 | 6.40 | 7.50 |

The proof that pruning on ties is safe, with zero weights and directions, is in `WitnessFinder`.

Ties in every priority cost `transport` a third more time, and pruning on ties cost a water cell of `raster` 30%, for
nothing. Both are therefore on only where ties are common: where they are the only witness of a fifth of the tested pairs
in the last regions. That share is 8% on `transport`, 0.2% on water and 66% on `layers`.

A growth of 2 with that rule fails: a cell of `layers` stalls at 11,855 vertices instead of 3,289. A growth of 10 costs
`transport` 0.8% more sweep arcs and 5% more core edges.

## Whole indexes

Each entry is the vertices and arcs that a level leaves. The rows after the change include those of uniform-regions.md.

| | Cells | Levels | Sweep arcs per vertex |
|---|---|---|---|
| `layers-22` before | 92,202 | 36,099, 803,142; **8,572, 388,350** | 8.03 |
| `layers-22` after | 81,374 | 25,302, 386,300; **0, 0** | 6.52 |
| `layers-22` divided by 7, without ties in priorities | 80,406 | 25,060, 395,046; 0, 0 | 7.27 |
| `layers-24` times 100,003 | 364,010 | 156,659, 2,616,772; 61,285, 1,240,028; 1, 0 | 6.59 |
| `transport-22` before | 37,554 | 5,655, 61,606; 10, 74 | 7.41 |
| `transport-22` after | 36,444 | 5,463, 64,594; 8, 56 | 7.47 |

Scales 25 and 26 of `layers` were not built. The last group of scale 24 has 1.2 million arcs, and the limit is 5 million.
