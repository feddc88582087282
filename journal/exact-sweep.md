# The index's queries on exact sums

## Problem

Shortcuts regroup additions, so snapshots of doubles had no index: 500 depots on France's roads took 60 s, against 1.7 s
with rounded weights. [Exact sums](exact-sums.md) are associative, but a distance then has two or more words. The target
for `float` was about 9 ns of CPU time per distance for the whole run.

All times below are CPU times on a shared Zen 4 host with a load of 30 to 45 on 32 cores, where repeats differ by up to 50%.
Jobs ran 500 depots on one node with four workers.

## Design

- Upward searches, rows between levels and stored columns keep all words, interleaved. Summaries and checksums are those
  of the rounded distances, so they equal the plain search's. A summary's sum is an integer in units of 2^-1074.
- The row codec treats each word as a column of its own, with one byte count per row. One-word rows keep their bytes. A
  byte count per word would save an estimated fifth of two-word rows; the codec is 3% of the run, so it was not built.
- `PairLaneSweep` holds a distance as two doubles, with seven operations per arc and one carry per vertex. It works in the
  unit of the first word, so no lane is ever subnormal, and scales only the rounded result.
- Inputs are normalized to a low part within ±1/2 too. With lows up to 1, the difference of two candidates' lows can
  exceed 2 and need 54 bits.
- No arc or input is checked. A sum that is too large to be exact loses to every exact one, so the lane's maximum decides.

## Options of the prototype

One double sweep against today's 32-bit lanes (0.61 ns per distance), on the same cells, summaries included:

| Representation | Bits | AVX-512 | AVX2 |
|---|---|---|---|
| Two longs with carry | 126 | 7.0 | 6.2 |
| Two integer limbs, normalized per vertex | 104 | 4.0 | 5.0 |
| Key first, low word only for nearly tight arcs | 104 | 6.8 | 6.3 |
| Two doubles in two passes without masks | 104 | 4.8 | 3.7 |
| **Two doubles** | 104 | **4.0** | **3.3** |
| Three doubles | 156 | 7.4 | 7.8 |

## Results

| Graph | Seconds | ns per distance |
|---|---|---|
| `float`, scale 22 | 3.4, 3.8, 3.1 | 5.4, 5.8, 5.1 |
| `transport`, scale 22, before 16-bit lanes | 0.96, 0.79, 0.72 | 1.5, 1.2, 0.9 |
| France, 2.6 million arcs | 0.59, 0.53, 0.43 | 3.5, 3.4, 2.5 |

The first run after the load took 4.4 s on `float` and 0.81 s on France. On `float`, relaxation is 68% of the samples and
the summaries are 10%. The index has 74 bytes per vertex instead of 28, and the result is 3.7 times as large. For three
sources of France, all 907,701 distances, the maximum and the sum equal those of a Dijkstra on Python's integers.

Variants of the kernel, on one cell of 217,536 vertices with 7.5 arcs each, best of 21 alternating runs in ns per distance:

| Variant | AVX-512 | AVX2 |
|---|---|---|
| **Rows of eight vector pairs** | 2.96 | 4.90 |
| Rows of four | 3.03 | 4.46 |
| One subtraction as a fused multiply-add, to use other ports | 3.35 | 5.48 |
| No loop unrolling | 3.03 | 5.07 |
| No unrolling, and the low weight converted by its bits | 2.80 | 5.15 |

None differs by more than the noise. The prototype reached 2.4 on smaller cells; this cell's rows take 13 MB. Sweeping only
the arcs that paths from the boundary use gave it 1.3, and is not built.

## More than two words

The word count follows the sum of all weights. At 250 million edges, a single weight of 1e-9 therefore selects three
words, although no distance needs 104 bits. `NarrowedSweep` shifts a task to the lowest bit that it uses, and tries the
pair kernel. The test graph is `float` at scale 22 with one weight in 1,000 set to 1e-9, and one in 100,000 multiplied by
20,000, which needs 116 bits. All three variants gave the same summaries. The first run of each
narrowed variant followed a restart of the node.

| Sweep | ns per distance |
|---|---|
| Scalar | 194 |
| Narrowed, converting the arcs for each block of 64 sources | 17.7, 9.3, 12.5 |
| Narrowed, converting them once per cell and wave | 24.1, 8.6, 8.9 |

## The scalar sweep

Reads sweep one source. A single loop over positions for all word counts was the wrong guess: it slowed one word down as
well. Medians on the cell above, in ns per vertex:

| Loop | One word | Two words |
|---|---|---|
| Before exact sums | 32 to 39 | |
| One loop for all word counts | 60 | 190 |
| The same, finding the smallest key first | | 144 |
| The same, with a minimum without branches | | 116 to 132 |
| **A loop per word count between the seeds; the minimum without branches** | 34 to 41 | 62 |
