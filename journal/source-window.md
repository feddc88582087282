# A sliding window of sources

On 400 machines a plain wave of 16 sources had a work imbalance of 2.8. A wave held all its sources' distances from its
start to its end, and was sized to 2 s, so it was narrow, and its sources passed the hubs and finished together.

## Roofline

| Per vertex and source of `transport` | Cost |
|---|---|
| Memory | 7.9 arcs of 8 bytes in two cache lines, a row start and 8 bytes of distance: about three misses and 200 bytes, or 20 to 30 ns with overlap |
| Instructions | About 250, or 35 to 50 ns on a hardware thread of 2.6 GHz that shares its core |
| Network | 0.9% boundary vertices, about 6 bytes each over all corrections and neighbors: 0.05 bytes |
| Barriers | About 100 supersteps per source, shared by the window |

So the floor is about 60 ns, or 80 s for 500 sources of `transport-31` on 800 cores. The network is idle, at 0.5 MB/s per
worker. That also bounds the frames: a superstep of 0.2 s yields 100 KB for 15 to 60 destinations. **16 KiB per frame is
still missed**, and would need supersteps of one to several seconds.

## Options for the memory

| Design | Relaxations per arc | Verdict |
|---|---|---|
| Only boundary distances persist, and each visit searches the cell from them | At least the visits per cell | Not built. A fixed Δ of 20,000, about one cell's range, still needs 4 visits, and has 1.36 even with the interior kept. Δ of 10,000 has 7 visits and 1.09, and 5,000 has 13 and 1.03 |
| A cell's interior exists from its first due vertex until it is final | Unchanged | Not built. Hubs reach every cell early and keep heavy arcs pending to the end, and a cell with one unreachable vertex is never final. It needs special cases for both, and a rule for a full pool. It is the way to a larger window in the same memory |
| A window of whole sources, each replaced when it is finished (chosen) | Unchanged | The memory has a fixed bound, and the arrays are reused |

The reader of results was meant to get its own Dijkstra, so that the search could drop its whole-cell visit. That visit
remains and is faster than a heap, so the reader keeps it.

The window that balance needs is smaller than was assumed. `transport-22` in 2,123 cells on 200 workers, 48 sources: a
window of about 10 sources has an imbalance of 1.87, and one of about 27 has 1.30.

## The budget

Counters of workers in one JVM, seed 1, about three cells per worker and 64 to 71 workers. The graphs have 2^20 vertices
(`transport` 2^21). Entries are imbalance / relaxations per arc / supersteps. All variants gave the same distance sums.

| 128 sources | Before | Floor of 400,000 over the root of the window | Also a factor of 1.3, relative to the largest worker | The same, 500 sources |
|---|---|---|---|---|
| `transport` | 1.28 / 1.11 / 149 | 1.26 / 1.12 / 284 | 1.14 / 1.12 / 174 | |
| `raster` | 1.61 / 1.15 / 234 | 1.37 / 1.16 / 649 | 1.36 / 1.16 / 427 | 1.32 / 1.15 / 888 |
| `express` | 3.79 / 1.47 / 693 | 1.92 / 1.42 / 1,358 | 1.78 / 1.42 / 1,929 | 1.63 / 1.23 / 4,617 |
| One district | 4.93 / 1.18 / 329 | 1.97 / 1.19 / 623 | 1.67 / 1.19 / 1,239 | 1.45 / 1.19 / 2,055 |
| Long chains | 1.80 / 1.21 / 270 | 1.60 / 1.21 / 319 | 1.40 / 1.21 / 329 | |
| Mixed scales | 2.74 / 1.18 / 449 | 2.13 / 1.18 / 697 | 1.64 / 1.20 / 1,332 | 1.44 / 1.16 / 2,688 |
| Large hubs | 1.23 / 1.22 / 323 | 1.17 / 1.20 / 463 | 1.39 / 1.26 / 368 | |
| Log-uniform weights | 1.56 / 1.16 / 488 | 1.52 / 1.17 / 529 | 1.36 / 1.17 / 653 | |

The last two columns are not a clean comparison with the first two. They have a quarter of the floor, to stand for 2^22
vertices, and cells dealt by size instead of round robin; `express` still has 1.13 times the mean arcs on its largest worker.
The last column also has the tightening below.

With the third column's settings, the tightening and 128 sources, `layers` has 1.21 / 1.05, `flights` 1.17 / 1.10, `terminals`
1.18 / 1.02, `float` 1.22 / 1.11 and `skips` 1.61 / 1.20, of which 1.16 is its uneven cells. A first Δ of 150,000 on
`transport` gives 1.16 / 1.12. In one district, a first Δ of 1 or of 1,500,000 gives 1.19 and 1.18 relaxations per arc.

Balance on a thin wavefront costs supersteps: one district with 128 sources has 1.69 at a floor of a quarter of a worker's
arcs, and 1.53 at a tenth, with twice the supersteps. A graph this small is slower for it between machines, and a large one faster.

Three hubs of over 8 million edges each, whose distances improve many times (2^22 vertices, 64 workers), have 1.32 / 1.18 with 64
sources, and 1.73 / 1.15 with 16 sources and 1,000 times the mean weight as Δ.

## Relaxations on `express`

| Attempt | Result |
|---|---|
| Limit each cell's arcs beyond the global minimum by that cell's past waste | Throttled cells hold the minimum back while their neighbors run ahead. One district did not finish in 6,000 supersteps |
| Hold a cell back while its lead exceeds its own range of distances | 1.44 instead of 1.41. The guess that light districts are searched too early was wrong |
| No lookahead; no deferral; 1.5 open buckets | 1.45; 1.46; 1.41 |
| A fifth of the repeats that any superstep may have | 1.33, in 1,031 supersteps instead of about 680 |
| Limits that tighten up to 16 times instead of 4 (chosen); up to 64 times | 1.26 in 1,470 supersteps; 1.25 in 3,750 |

The tightening exceeds 4 only above 20% of waste, so the other shapes are unchanged.

## Time on one host

8 nodes of 4 workers on an idle 32-core AMD EPYC virtual machine, seed 77, 128 sources as the first job of a fresh
cluster, one of them checked by certificate. Commits b24ba11 and 2cd6c2ed ran alternately; the first pair was disturbed by the host.

| Seconds | Before | After |
|---|---|---|
| `transport-24` | 33.2, 20.5, 19.0 | 15.5, 14.1, 13.5 |
| `float-23` as float64 | 13.7, 12.7, 11.7 | 10.3, 9.5, 9.6 |

That is 1.4 and 1.3 times, where 2 was the target. At this size nearly every source has fresh memory, so a smaller window was
expected to be faster (757892a0). It was not, on a busy host with a fresh heap: 32 sources on `transport-23` and 4 workers
took 151 and 144 ns per distance with a window of about 3, and 132 and 140 with about 21. The small window also had more
repeated arcs (1.08 against 1.04) and imbalance (1.11 against 1.04), so the size was restored.

## Real nodes

64 machines of 2 cores, `transport-28`, 128 sources, with the small window of 757892a0, one run: 158 s including one restart,
3 waves, 1,488 supersteps, an imbalance of 1.41, 1.17 relaxations per arc and 528 bytes per frame. That is 590 ns of a core
per distance, where 500 sources of `transport-31` in 10 minutes on 400 machines allow 447. It was not profiled.

On 400 machines, half of a node's memory holds a window of about 35 sources, where an imbalance of 1.5 needs about 100.
That is computed, not measured.

8 nodes of 8 workers on one host, seed 91, 500 sources: `raster-20` has 1.35 / 1.13, and `transport-20` 1.83 / 1.06. A graph of
that size has about one cell per worker, so the assignment probably sets the second figure. A budget of only 1.1 times the
largest worker's share did not lower it (1.87, in 739 supersteps instead of 493), and was not kept. With that budget,
`transport-22` and 128 sources had 1.17 / 1.10.
