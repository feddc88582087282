# Frames and supersteps of a plain run

The target is 16 KiB per frame at 64 nodes. Plain runs had 0.2 to 0.8 KB. **It is still missed**; this entry has the
profile, a bound, and what did reduce messages.

Figures are counters of 64 workers in one JVM (seed 1, cells dealt round robin), which do not depend on the shared host.
All variants of a workload gave the same distance sums. Changing any rule perturbs the feedback of Δ, so supersteps
differ by about 10% by chance. *Model* is an estimate, not a timing, of the seconds on a network with a 2 ms round trip:
per superstep 4 ms, plus the busiest worker's arcs (20 ns each), frames (0.1 ms each) and bytes (80 MB/s). "Scaled" is a
smaller graph with as many cells, whose work budget and arc cost are scaled to stand for a larger one. Variants that
lost were temporary switches and were not committed.

## Where the frames come from

| Run | Supersteps | Sent | Frames | Worker pairs in the busiest superstep | Bytes per pair in the whole job |
|---|---|---|---|---|---|
| `transport-22`, 128 sources | 133 | 72 MB | 87,800 | 972 | 74 KB |
| `kronecker-22`, 64 sources, pruned graph cached | 76 | 16 MB | 130,000 | All 4,032 | 4 KB |

- On `transport` a worker has 3 cells and 15 neighbors, and sends to nearly all of them in every superstep. The fullest
  superstep averages 1.7 KB per frame. Frames are about 7% of the modeled time, barriers 21%, and arcs most of the rest.
- On `kronecker` most supersteps scanned under 1,000 arcs per worker and still sent thousands of frames. This was the
  real flood: barriers and frames were nine tenths of the modeled time.
- Hubs are broadcast on the barrier and are in neither counter. An update of a ghost takes about 3 bytes.

## A bound

At 16 KiB per frame, a pair of workers on `transport-22` may exchange 4.5 frames in the whole job, but a wavefront
crosses the boundary between two cells during tens of buckets, and each source at another time. On `kronecker-22` with
128 sources a pair exchanges 9 KB, so even one frame per pair and job would miss. Relaying over an 8 by 8 grid would put
72 KB on each link, or 4 frames, where the search needs about 30 supersteps. Only more bytes would meet the target.

## Separate searches

`transport-22`, 128 sources; each row by itself:

| Change | Frames | Bytes per frame | Supersteps | Relaxations per arc | Model |
|---|---|---|---|---|---|
| Before | 87,800 | 815 | 133 | 1.10 | 2.58 |
| Repeats of 1/333 of the arcs in any superstep, and visits of 4,096 arcs from the start | 84,300 | 841 | 129 | 1.10 | 2.54 |
| Defer updates beyond the cell's own progress, lookahead included | 78,800 | 900 | 140 | 1.10 | 2.59 |
| Defer updates beyond the next bucket; rejected | 57,400 | 1,209 | 153 | 1.11 | 2.68 |
| Send to a worker every other superstep; rejected | 58,000 | 1,219 | 169 | 1.12 | 2.77 |
| At most 3 destinations per superstep; rejected | 60,000 | 1,169 | 408 | 1.15 | 4.03 |
| One destination per superstep; rejected | 70,700 | 1,045 | 1,218 | 1.18 | 8.31 |
| Contiguous cells; rejected (imbalance 1.35 instead of 1.20) | 47,800 | 834 | 176 | 1.10 | 2.94 |
| Contiguous cells, deferral beyond the next bucket, looser limits and twice the budget; rejected | 24,600 | 1,580 | 152 | 1.11 | 2.85 |
| The second and third row together | 72,000 | 993 | 118 | 1.10 | 2.47 |

Wrong guess: that fewer destinations per superstep give fuller frames. The oldest unsent update holds the buckets back, so
the supersteps multiply and each has less to send. Buckets of a quarter of the reached arcs saved a fifth of the frames on
`transport-20`, for 1.30 relaxations per arc and 10% more modeled time.

With 16 sources, few frames have an urgent update, and the waves were narrow:

| Change | Workload | Frames | Supersteps | Model |
|---|---|---|---|---|
| One wave of 16 instead of two of 8 | `transport-24`, scaled | 114,400 to 76,400 | 369 to 178 | 6.24 to 4.93 |
| The looser limits above | The same | 76,400 to 67,900 | 178 to 151 | 4.93 to 4.68 |
| Deferral beyond the cell's own progress | `transport-26` | 132,300 to 93,100 | 154 to 155 | 4.75 to 4.71 |

The narrowest wave is therefore one source per 4 workers, not 8. It costs latency: such a wave takes up to twice as long, which
another job waits for and a failure repeats.

The repeats that any superstep may have went from 1/1,500 of the arcs to 1/400. That raised `large-hubs` from 1.18 to
1.25 relaxations per arc, too near the limit, so the share is divided by the square root of the tightening
(1.19). Dividing by the tightening itself gave 1.20, and lost most of the gain in one district. Four open
buckets instead of three raised it further and were rejected.

## Lanes

| Change | Workload | Frames | Supersteps | Relaxations per arc |
|---|---|---|---|---|
| No doubling of the arcs per superstep from 128 | `kronecker-22`, 64 sources | 130,000 to 107,600 | 76 to 62 | 0.37, unchanged |
| That, and buckets and repeats limited only loosely | The same; after: the mean of two such waves | 130,000 to 81,700 | 76 to 46 | 0.35 |
| Two blocks of 64 lanes in one wave | `kronecker-22`, 128 sources | 163,400 to 91,600 | 92 to 46 | Unchanged |

The limits had been tuned for one source, whose repeated arcs are lost. A row that is scanned again mostly serves other
lanes. With 16 workers on `kronecker-20` and other weights, even looser limits than the chosen ones changed the
relaxations by at most 10%:

| Weights | Supersteps |
|---|---|
| 1 to 10^9 | 118 to 78 |
| Log-uniform | 89 to 65 |
| 500 to 1,000 | 136 to 35 |
| All 1 | 36 to 20 |

On `kronecker-26`, a wave of 64 went from 185,500 frames and 73 supersteps to 104,300 and 46, at 0.39 relaxations per arc
in both cases, and for 50 and 47 CPU seconds.

Bundling along the transport's grid at 64 nodes was not built. It starts above 64 nodes, where it reduces the writes of a
dense superstep, but `frame_count` counts the frames inside the bundles.

## All sources in one district

The sources' wavefronts are one thin ring, which touches about 15 of 192 cells, so three quarters of the workers have
nothing to scan or to look ahead to. Only staggering the sources spreads the rings, and that takes more supersteps. The
budget staggers them, but its floor of 400,000 arcs was above the busiest worker's work. 64 sources on a scaled grid:

| Smallest budget | Imbalance | Supersteps | Model |
|---|---|---|---|
| 400,000 | 4.8 | 306 | 3.47 |
| 100,000 | 2.7 | 462 | 3.49 |
| 50,000, and 1/512 of the worker's share | 1.9 | 776 | 4.83 |
| With the looser limits: 400,000 | 4.3 | 276 | 3.15 |
| With the looser limits: 200,000 (chosen from 8 sources) | 2.8 | 357 | 2.99 |

With all chosen changes, the grid of 2^22 vertices has an imbalance of 3.8 instead of 5.3, 504 supersteps instead of 485,
103,300 frames instead of 65,500, and a modeled 4.15 s instead of 4.60. (The 3.4 of [scale-failures.md](scale-failures.md)
was measured with a smallest budget of 100,000.)

So no setting tried reaches 1.5 within the limit on relaxations, and the better balanced ones are slower. The chosen floor sends half as many frames again. Less lookahead
helped here (4.0 instead of 4.3), but a rule that ends it as waste grows made no difference and was dropped.

## 64 nodes

Real processes of one worker each on one loaded host, seed 9, which nothing was tuned to; one run each, with two sources
checked by Dijkstra and by certificate.

```sh
bin/benchmark --model transport --scale 22 --seed 9 --nodes 64 --threads-per-node 1 --memory-per-node 256m \
    --jobs no-index --no-index-sources 128 --repeats 1 --oracle-sources 2 --verify-sources 2
```

| Model | Imbalance | Relaxations per arc | Supersteps | Sent | Bytes per frame |
|---|---|---|---|---|---|
| `transport` | 1.24 | 1.08 | 141 | 69 MB | 933 |
| `kronecker` | 1.32 | 0.40 | 44 | 37 MB | 436 |

## Time on one host

Scale 24, seed 9, 8 nodes of 4 workers on an otherwise idle 32-core AMD EPYC virtual machine. Commits b08ca6e (before) and
307a667 ran alternately on three fresh clusters each, with one source of every job checked by certificate.

| Seconds | Before | After |
|---|---|---|
| `transport`, 16 sources, first job | 3.70, 3.04, 3.12 | 3.68, 3.19, 3.24 |
| The second job | 2.59, 2.19, 2.34 | 2.74, 2.23, 2.21 |
| `kronecker`, index step | 2.14, 2.22, 2.11 | 6.29, 6.41, 6.38 |
| `kronecker`, 64 sources, first job | 4.66, 4.45, 4.42 | 1.39, 1.31, 1.47 |
| The second job | 1.31, 1.13, 1.18 | 1.19, 1.07, 1.07 |

The first job on `kronecker` gains 3.1 s, and its index step costs 4.2 s more. `transport` is unchanged: barriers are cheap
on one host, and at this size the minimum width does not bind. `transport-26` was not timed. With 32 workers in one JVM, its 16 sources went from four waves, 721
supersteps, 184,700 frames and an imbalance of 1.31 to two waves, 333, 100,600 and 1.23, for 202 and 200 CPU seconds.
Nothing here was timed between separate machines.
