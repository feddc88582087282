# Uniform regions: `raster`

The depot run on `raster-25` took 76 s and thousands of supersteps, and its index 54 s. All figures here are counters or
thread CPU time of workers in one process, without network or disk, on a busy host (load 20 to 50 on 32 cores).

## Water does not contract

A water cell of 60,195 vertices and 240,852 edges ends with about 230,000 edges, whatever the limits:

| Degree limit, edge growth | Vertices | Edges | `raster-22`: top graph's vertices, arcs |
|---|---|---|---|
| 28, 10 | 13,284 | 232,458 | 245,207; 8.0 million |
| 48, 10 | 9,882 | 229,004 | 157,258; 7.4 million |
| 100, 30 | 8,176 | 226,379 | 109,373; 6.6 million |

That is no weakness of the witnesses. Lengths change with the latitude, so shortest paths are unique: one diagonal and
one straight run, which share no segments that a shortcut could cover. Of the pairs on the border of a square of side b,
about 4 b² need an edge of their own, as many as the square had. The highest limit took up to twice the time in the
groups, so 48 stays. No pass is wasted either: each of the eleven takes about as long and removes a sixth of the vertices.

So the top graph has about 1.8 arcs per vertex of the snapshot: 61 million, or 490 MB, at scale 25.

## What cost the time

That exceeded the 256 MiB of replication, so the run used distributed Δ-stepping. The water's groups are consecutive, and
so were on a few workers. Measured on `raster-22` in 140 cells and 128 groups, as at scale 25, with 32 workers:

| Top search, 64 sources | Supersteps | Arcs of the busiest worker per source, sweeps included | Imbalance |
|---|---|---|---|
| Distributed | 583 | 3.27 million | 2.30 |
| Distributed, groups assigned by their arcs | 310 | 2.38 million | 1.69 |
| The same with 128 sources | 479 | 2.29 million | 1.63 |

The sweeps are about 1.2 million of those arcs, and the mean search 0.3 million. So the search's own imbalance was about 7,
and is still about 4: wavefronts reach the water at similar times. Wrong guess: that balanced groups and wider waves would suffice.
A replicated search has an imbalance below 1.1 and 25 supersteps.

## Changes

| Change | Gain by itself |
|---|---|
| Replicate up to 6 GiB if the node has room. The graph is charged once per node, not per worker. It is decoded in parallel and merged without intermediate columns, so its peak is about 3 times its size instead of 6 | `raster-25`, 64 sources: 25 supersteps instead of 392, which was on only four workers |
| Assign skewed groups by longest processing time first, in the build too | The table above |
| Skip a blocked vertex until it loses a neighbor, in later passes and levels | Groups with water: 0.5 to 0.6 s instead of 1.5 to 2.6, though the largest still took 3.3 s instead of 4.0; 142,526 top vertices instead of 157,258, because the passes no longer end for the water's sake |
| Join small groups of the first level. The mean cell was so large that it had merged nothing | `raster-25`: 70 groups instead of 128; 1,602,358 vertices and 61.1 million arcs instead of 1,718,397 and 62.9 million |
| Plan no level above one that kept 80% of its arcs | Saves a level that was built and discarded; not timed alone |
| Prefetch every cache line of a dense row | Two words: 8.8 to 12.4 ns per arc instead of 14.0 to 15.6. One word: 6.6 to 7.7 against 6.8 to 10.4, within the noise |

`raster-25` now takes 21 to 22 ns of CPU time per distance for 64 sources on four workers.

## Failed attempts on the search's loop

It takes 6 to 7 ns per arc, of which a third is relaxation and a quarter prefetching. Only 8% of the arcs improve a distance.

| Attempt | Result |
|---|---|
| A branch instead of the branch-free relaxation | 7.1 ns against 5.9 |
| A mask of the improving arcs first, without stores | 6.9 against 5.9 to 6.9 |
| Prefetching line by line across all rows | No better than row by row |

## Open

- A result stores the distances that the first level leaves: 4.8% of all, by estimate 3 GB for 500 sources at scale 25.
  Storing only each group's boundary would need a search of the group in every read.
- A water cell takes 3.5 to 4 times as long to contract as one of `transport`. A worker may have only such cells.
- Above the node's memory the distributed search returns. Sources as lanes, or a dense nested dissection of the water
  (by estimate 30 sweep arcs per water vertex, and n^1.5 work), would remove that step. Neither was built.

## Nested dissection of the top: measured, not used

The customization's separators and dense fronts can eliminate what the contraction leaves. These runs used them on cores of seed 5,
with the levels merged into one last group by force. Times are CPU seconds of one thread on a busy 2.8 GHz Xeon, one run each; distances were not checked.

| Input: vertices, edges | Largest front | Operations | Ordering, fronts | Sweep arcs added | Edges left |
|---|---|---|---|---|---|
| Top of `raster-22`: 87,826, 2.8 million | 2,027 | 1.7e10 | 4.4, 4.3 | 12.9 million | 0 |
| Top of `terminals-22`: 216,628, 3.9 million | 3,468 | 3.5e10 | 6.1, 13.1 | 9.9 million | 503,043 between hubs |
| Top of `flights-21`: 29,315, 377,258 | 20,610 | 1.9e12 | 2.4, not run | | |
| A water cell's core: 7,465, 214,941 | 1,243 | 1.3e9 | 0.15, 0.5 | 1.2 million | 402,444 |
| A land cell's core: 1,794, 17,189 | 1,303 | 4.0e8 | 0.01, 0.3 | 0.1 million | 763,299 |
| The last 601 vertices of `transport-23` | 212 | 4.0e6 | 0.01, 0.03 | 20,067 | 28 |

- **Below the last level it enlarges the core**, since the boundary becomes a clique. It pays only for an area that one group encloses.
- **In a last group it costs 2.1 and 4.6 µs per vertex of the snapshot, on one thread**, in every refresh and what-if. The search that it saves is parallel.
- At scale 26 that group would have about 100 million arcs, against a limit of 5 million, and by extrapolation take five minutes.
- On `transport` the contraction finishes the same vertices sooner.

It would suit a background job for a base that serves many runs, with one task per connected body of water and fronts that several threads share.
