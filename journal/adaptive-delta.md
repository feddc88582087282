# Choosing Δ

No fixed Δ suits a graph whose weights span many orders of magnitude, and a barrier costs about 1 ms between processes.
Each source therefore adapts its own Δ (`BucketSchedule`). Figures are counters, written as relaxations per arc /
supersteps, and do not depend on the host. The grids are `SkewedWorkload` at 800 by 800 with a cell limit of 1/128 of
the vertices, and 8 sources. "Core" is the synthetic core of [core-search.md](core-search.md). The rules were tuned on
these same graphs (seed 1).

## Steps, in the order taken

| Step | Workload | Before | After |
|---|---|---|---|
| 1. Scale Δ by the cube root of 10% over the recent share of repeated arcs; a visit's arcs at most double per superstep | `transport-24`, 16 sources | | 1.38 / 75,190 |
| 2. Count repeats only within an epoch, and bound a bucket at 1/256 of the arcs | `transport-24` (after: 1 source) | 1.38 / 75,190 | 1.007 / 284 |
| | `kronecker-22` (after: 1 source) | 1.34 / 532 | 1.000 / 118 |
| 3. Also allow 1/16 of the arcs reached so far | `transport-24`, 4 sources | 1.006 / 290 | 1.027 / 99 |
| 4. With many repeats, clamp Δ to 4 times the minimum's advance | Mixed scales | 1.66 / 329 | 1.39 / 407 |
| | Large hubs | 1.28 / 179 | 1.49 / 207 |
| 5. Narrow a cell's bins when one keeps refilling | Mixed scales | 1.41 / 410 | 1.30 / 366 |
| 6. Tighten all limits, up to 4 times, once the total waste exceeds 10% | Uniform | 1.22 / 318 | 1.14 / 399 |
| | Log-uniform | 1.23 / 580 | 1.13 / 1,002 |
| | Mixed scales | 1.30 / 366 | 1.15 / 745 |
| | Large hubs | 1.31 / 203 | 1.13 / 249 |
| 7. Let any superstep repeat a fixed share of all arcs (1/2,000 here, 1/1,500 now) | Core | 1.115 / 1,234 | 1.135 / 557 |

Step 1 alone was a wrong guess. In the source's own cell the order is almost exact, so Δ grew unchecked; then the hubs
spread wrong distances over a third of the graph. Correcting them counted as repeats whatever Δ was by then, so Δ fell
to 1 and stayed there. The two rules of step 2 were measured only together. Step 7 follows from the costs: in a sparse
tail a high share of repeats is little work, and avoiding it costs a barrier each time.

The grids now give 1.17 / 251 (uniform), 1.01 / 76 (tied), 1.14 / 349 (log-uniform), 1.12 / 370 (mixed scales),
1.21 / 175 (large hubs) and 1.00 / 44 (medium hubs).

## Rejected

| Option | Result |
|---|---|
| Buckets of 1/8, 1/4, 1/2 of the reached arcs | `transport-24`: 1.06 / 84, 1.16 / 131, 1.31 / 171; the corrections cost more supersteps than the width saves |
| Tightening from 15% waste | Core 1.19 / 408 instead of 1.14 / 455, but large hubs 1.45 |
| Larger buckets while the waste is below 0.2% | No change in supersteps on `kronecker-22` or `transport-24` |
| 8 open buckets instead of 4; 2 instead of 4 | Log-uniform 1.08 / 2,157 and 1.07 / 1,436, from 1.07 / 1,613. The code has 3 |

## Each remedy switched off

`ScaleFailureTest` at commit de48592, with `-Ddeltaspan.sideLength=320 -Ddeltaspan.workerCount=64`: 64 workers in one JVM, 16 sources, all
distances compared with Dijkstra's.

| Workload | Setting | Relaxations per arc | Supersteps | Imbalance |
|---|---|---|---|---|
| Three large hubs | Default | 1.09 | 132 | 1.56 |
| | No delegation | 1.36 | 120 | 10.88 |
| 1,024 medium hubs | Default | 1.02 | 53 | 1.30 |
| | Initial Δ of 1/1,000 of the mean weight | 1.00 | 59 | 1.31 |
| | Initial Δ of 1,000 times the mean weight | 1.24 | 71 | 1.25 |
| | That Δ, fixed | 2.52 | 12 | 1.20 |
| Mixed scales | Automatic, or an initial Δ from 1 to 10^15 | 1.11 | 290 to 320 | 4.0 to 4.3 |
| Log-uniform | The same | 1.12 to 1.13 | 280 to 335 | 3.3 to 3.4 |

At this size the test's imbalance limit of 1.5 fails for the large hubs; at its default of 8 workers it holds. With 8
workers, the small Δ takes 6,985 supersteps when fixed, more than ten times as many as when adaptive.

## Imbalance from geography

With 16 sources on `transport-26` and 32 workers the imbalance is 1.8, above the limit of 1.5. Hubs are not the cause:
16 wavefronts cover a small part of the 288 cells at any time. On the core with 32 workers it is 1.70 for 16 sources and
was 1.41 for 128. Two attempts with 16 sources failed:

| Attempt | Imbalance / supersteps, from 1.70 / 444 |
|---|---|
| Start source i after 8i, 20i, 50i supersteps, so that they do not pass the hubs together | 1.77 / 556, 1.87 / 724, 2.07 / 1,144 |
| Stop a worker at 2, 1.5, 1.3 times the last superstep's mean work | 1.67 / 476, 1.65 / 505, 1.62 / 589 |

The idle workers have nothing inside any open bucket, so holding the busy ones back does not help. More and smaller
cells per worker, or moving visits between a node's threads, remain untried. [work-budget.md](work-budget.md) has the
remedy that came later.
