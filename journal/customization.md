# Customizing a cell

**Problem.** A refresh contracts every cell again, although only the weights have changed. The cells are 93% of an index build. Since [a faster contraction](region-sets.md#plans-stay-for-roads-only), only road networks get plans.

**Method.** Cells of about 85,000 vertices, planned on their loaded weights and timed after a *night*: 90% of the weights times 0.9 to 6, in districts.
Times are thread CPU in ns per vertex, medians of alternating runs in one JVM, on a 2.8 GHz Xeon whose load made them about 1.7 times those of an idle host. Compare ratios.

## Design

A plan is a nested dissection whose separators are dense fronts. The upward pass eliminates pivots by min-plus products. The downward pass computes distances and drops
each arc with a witness. What is too dense for a front, the *top*, is contracted as usual. A C++ prototype had shown that a vertex in the top share q of a contraction's order
must be delayed until its subtree has c / q² vertices. Without that, `transport` keeps 18.5 instead of 11 arcs per vertex, and a core of 298,000 instead of 11,000 edges.

| Subject | Choice | Alternatives |
|---|---|---|
| Order | Minimum vertex cuts between the ends of an axis of hop counts | The loader's bisection cuts edges, in a module that the engine does not depend on. The prototype used METIS, a C library, for a similar fill (58 entries per vertex; here 56) |
| Validity | Checked while customizing: pivots are interior, and each edge has an entry | Digests of the topology and the boundary would end a plan at every change of the pruning |
| Exact sums, and integers that saturate 2^29 | Select arcs by weights rounded up, with a margin of the subtree's size; repeat the elimination exactly over the selected arcs | Carrying low bits beside the rounded ones decides near ties wrongly |
| Zero weights | Distances count as at least 1, so two arcs are never each other's witness | |
| Shuffles | `selectFrom` and bit loops, which AVX2 and NEON have | `compress` and `expand`, as in the prototype |
| One pass with distances only, and vertices chosen by their current degree | Not built | It needs twice the arithmetic, and has no margin for exact sums |

## Which cells gain

From the graph to the encoded sweep, against the contraction of the same day (90f109eb).

| Cell | Time | Arcs per vertex | Bytes per vertex | Sweep | Planned |
|---|---|---|---|---|---|
| Bremen, integers | 0.48 | 1.71 / 1.70 | 12.6 / 14.7 | 1.0 in 32 bits | Yes |
| France, exact sums | 0.50 to 0.55 | 3.28 / 3.00 | 58.7 / 59.1 | 0.9 to 1.05 | Yes |
| `transport` | 0.61 to 0.67 | 11.1 / 7.0 | 25.7 / 24.5 | 1.0 to 1.1 in 32 bits, **1.1 in 16** | Yes |
| The same, directed | 0.59 | 10.3 / 7.2 | 45.8 / 47.6 | 1.0 | Yes |
| `float` | **1.06** | 11.5 / 6.7 | **96 / 64** | **1.3** | No |
| `raster` | **1.4**, against the old contraction | 13.7 / 7.5 | | | No |
| `free_zones` | **1.1** | 1.5 times | | | No: too many entries per arc |
| `layers`, `express`, `skips` | | | | | No: the trial fails |

With AVX2 the times are 0.52 on France and 0.76 on `transport`.
The first guess, from the prototype, was that lattices gain nothing, and only roads were planned (8a5daf1d). The contraction then gained less than its prototype, which reversed that.
With unrelated weights a road's plan still serves, with a fifth more arcs. `transport` is refused, contracted, and planned again.
Its top then grows 1.6 to 1.9 times, and in a night at most 1.1 times. Refusing at 1.4 wastes 0.5 to 0.7 of a contraction; waiting for the core wasted 1.2 to 1.6.

**Planning** takes 10 µs per vertex on France and 20 to 30 on `transport`, with its contraction and its trial. That is three to six contractions, and is repaid after about 5 and 10 to 15 refreshes.
It moves work out of the refresh rather than saving it. The flow is its largest part. Terminals of 40% instead of 30% save a third, for 3% more arcs. Single augmenting searches instead of phases were slower.

## Each change's gain

| Change | Before | After |
|---|---|---|
| Arcs as column gaps instead of slots, `transport` | 35.3 bytes | 25.6 |
| The same, time without the intermediate contraction, France | 303 ns | 206 |
| One entry for both directions, and triangles listed without branches; exact sums on France | 613 ns | about 400 |
| Sums of two words without the general loops | 1 | 0.91 |
| Long rows in vector rounds instead of a scalar list of candidates, `transport` | 1 | 0.92 |
| Fronts of at most 256 instead of 512 on roads | 1 | 0.95 |
| The sweep's compiler waits on one neighbor instead of building reverse arcs; contracted `transport`, France | 425, 499 ns | 179, 403 |
| Patched columns for contracted sweeps, `transport` | 26.5 bytes | 24.3 |

These changed nothing: flat copy loops for the intermediate contraction, which were bound by memory; a front's fixed cost from 200 to 800 cycles; the delay from 0.2 to 0.8;
fronts of 400 to 640 on `transport`; and turning off the vectors' bounds checks. Fronts of 1,200 exceed the L2 cache and take 1.4 times as long.
Helpers that returned a vector were boxed without type profiles, so the kernel has none.

**The roofline is far.** Counted from its fronts, `transport` needs 500 vector additions and minima per vertex, and France 2 × 62. The fronts of `transport` take an estimated five cycles for each on an idle host. The profile is flat: bounds of
pivots 25%, the top 17%, elimination 10%, encoding 10%, copies between fronts 10%, zeroing 4%. The next steps are 16-bit lanes in the lower fronts, and buffers that outlive a cell.

**A program repeats its plan's fronts**, for 2.7 bytes per vertex, so it is read alone and plans can be replaced freely. It is still no larger than release 0.2.0's (26.5).
**Groups have no plans**, since their edges change with the weights. A what-if's cell is contracted in pieces on several threads, which ends sooner than a customization on one.

## Whole nights

`bin/benchmark night`, one node on eight cores of the busy host, medians of three to five nights, with answers checked. Scale 21, seed 23. The rows for `transport` with and without plans alternated twice; the others ran once.

| Graph | Build | Index, CPU s | First depot run, CPU s | New index bytes per edge |
|---|---|---|---|---|
| `transport` | 13cda3d7 | 17.1 | 3.3 | 6.95 |
| | 92f0ce96 without plans | 12.4, 13.0 | 2.2, 2.3 | 6.42 |
| | 92f0ce96 | 9.2, 8.0 | 2.4, 2.3 | 6.75, beside plans of about 0.7 |
| `float` | 13cda3d7 | 25.0 | 8.3 | 19.1 |
| | 92f0ce96, which stores no entry arcs | 16.1 | 9.9 | 17.5 |
| France | 13cda3d7 | 8.4 | 4.1 | 22.9 |
| | 6c243f30 | 4.4 | 4.5 | 21.4 |

The index is about twice as cheap, where a refresh four times as fast needs five. Planning took 10 to 11 s on `transport` and 5 s on France. A decoded program of `transport` grows from about 68 to 101 bytes per vertex.
