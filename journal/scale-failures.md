# Reproducing F1 and F2

Counters from `bin/benchmark scale-failures --seed 7`, a seed that nothing was tuned to, on real processes with 64
workers. In every job 16 sources were checked by certificate, and the summaries against a sample from Dijkstra. The host
was shared at a load of 100 to 400, so times are left out. A plain run is `--no-index`. [work-budget.md](work-budget.md)
and [adaptive-delta.md](adaptive-delta.md) explain the remedies.

## 64 nodes, `transport-22` (commit ac135fb)

| Job | Remedy off | Imbalance | Relaxations per arc | Supersteps | Bytes per frame |
|---|---|---|---|---|---|
| 500 depots | | 1.16 | 1.00 | 12 | 53,040 |
| Plain, 128 sources | | 1.26 | 1.08 | 134 | 719 |
| | `hub-delegation` | 1.90 | 1.10 | 1,753 | 432 |
| | `interleaved-cells` | 1.38 | 1.08 | 140 | 785 |

With 64 workers in one JVM and seed 1, the plain run has an imbalance of 1.16; 1.22 without `work-budget`, and 1.37
without `lookahead`. Before either existed it had 1.88. Narrow waves depend on each remedy more: 8 sources on
`transport-26` have 1.96 without `lookahead` and 2.06 with contiguous cells, against about 1.4.

## 8 nodes of 8 workers

The hub workloads have 2^20 grid vertices and 32 plain sources; each large hub has at least 2 million edges. The others
have 2^22 vertices and 64 plain sources, and ran with a smallest work budget of 100,000 arcs.

| Workload | Job, Δ | Remedy off | Imbalance | Relaxations per arc | Supersteps | Bytes per frame |
|---|---|---|---|---|---|---|
| `large-hubs` | Depots | | 1.60 | 1.18 | 14 | 60,590 |
| | Plain | | 1.66 | 1.24 | 327 | 81 |
| | Plain | `hub-delegation` | 11.57 | 1.29 | 7,293 | 67 |
| | Plain, Δ × 1,000 | | 1.76 | 1.18 | 311 | 82 |
| | Plain, Δ × 1,000 | `adaptive-delta` | 1.19 | 12.57 | 74 | 1,715 |
| `medium-hubs` | Plain | | 1.02 | 1.01 | 51 | 1,465 |
| | Plain | `hub-delegation` | 1.03 | 1.03 | 82 | 1,618 |
| | Plain, Δ / 1,000 | | 1.04 | 1.00 | 66 | 1,209 |
| | Plain, Δ / 1,000 | `adaptive-delta` | 1.15 | 1.00 | 3,225 | 42 |
| | Plain, Δ × 1,000 | | 1.03 | 1.06 | 133 | 496 |
| | Plain, Δ × 1,000 | `adaptive-delta` | 1.03 | 4.23 | 34 | 10,486 |
| `one-district` | Depots | | 1.28 | 1.27 | 15 | 90,716 |
| | Plain | | 3.44 | 1.18 | 642 | 317 |
| `mixed-scales` | Depots | | 1.30 | 1.20 | 15 | 141,668 |
| | Plain | | 3.15 | 1.17 | 685 | 240 |
| | Plain, Δ 10^12 | | 3.15 | 1.18 | 684 | 236 |
| `log-uniform-weights` | Plain | | 1.90 | 1.17 | 720 | 123 |
| `long-chains` | Plain | | 1.72 | 1.21 | 265 | 24 |
| `tied-weights` | Plain | | 1.69 | 1.16 | 338 | 237 |

With 5 million edges or more per large hub (a side of 1,600, 64 workers in one JVM, 16 sources, answers not checked) the
plain run has an imbalance of 1.86 and 1.25 relaxations per arc. Medium hubs do not provoke F1: thousands of them
spread evenly without delegation.

`medium-hubs` first had 2.5 relaxations per arc. It had more hubs than the limit for 64 workers, the rest spoiled the
partition, and with 64% of its edges touching a hub or leaving their cell it was searched in lanes. Its paths have many
hops, so the lanes did not move together. The rule for lanes now asks for 75%; `kronecker-22` has 94%.

## What is still missed

- **Frames of a plain run** are far below 16 KiB, and no batching can change that. 128 sources on `transport-22` send 68
  MB in 134 supersteps, which is 8 KB per worker and superstep for all destinations together. Relaying over a grid
  would add a hop to every superstep and still give small frames. The failure itself, a flood of messages, shows in the
  frame count: `ScaleFailureTest` asserts a factor of 10 between a fixed and an adapted Δ.
- **Plain runs on a grid** without medium hubs stay above an imbalance of 1.5. A wavefront there is one thin ring, and a cell has no
  work before the ring arrives, so there is nothing to look ahead to. With all sources in one district the rings also
  coincide. In one JVM the remedies took that case from 7.6 to 2.8.
- **The depot run on `large-hubs`** has 1.60 at this size. The cause was not examined.

## Time

`transport-24` with seed 5 and float64 weights (each divided by 7), 32 sources, 8 nodes of 4 workers on an otherwise
idle 32-core AMD EPYC virtual machine. The two commits ran alternately, three times, with two jobs each time. They also
differ in the nodes' heap settings.

| Commit | First job, s | Second job, s | Waves | Imbalance | Stored bytes per replica |
|---|---|---|---|---|---|
| 29e3cf3, before the budget and [boundary columns](plain-results.md) | 14.9, 11.5, 13.2 | 11.8, 10.6, 12.6 | 2 | 2.46 | 3,279 M |
| be18959 | 6.9, 7.3, 8.2 | 5.4, 5.7, 5.6 | 3 | 1.27 | 35 M |
