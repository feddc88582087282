# Entry arcs

## Problem

A sweep of exact sums takes seven vector operations per arc, and a vertex has 7.4 arcs. A source outside a cell uses only about half of them.

All times are thread CPU times on a busy 32-core AMD EPYC, on graphs of scale 22 with cells of 220,000 vertices; equal runs differ by 10 to 20%.

## Selection

Each input of the cell is a source in a 32-bit sweep of rounded weights, and an arc is retained if it is nearly tight in any lane.

| Initial distances of the other inputs | Arcs per vertex |
|---|---|
| Infinite | 5.2 to 6.0 |
| After 2, 4 and 16 rounds of Bellman-Ford on the core, in one cell | 3.98, 3.80, 3.66 |

The first row was the first guess. It is valid, but a sweep only descends, so most of its distances are far too large and make useless arcs tight.
A margin of zero on exact weights changed nothing. Six rounds are used.

## Gains

| Cells' sweeps, ns per distance | All arcs | Entry arcs | And a new order |
|---|---|---|---|
| `transport`, 16-bit lanes | 0.45 | 0.29 | 0.28 |
| Weights times 1,000 | 0.65 to 0.75 | 0.52 | 0.46 |
| `float` | 4.7 | 3.1 | 2.6 |
| Simulated misses per vertex in a cache of 500 rows | 0.69 | 0.61 | 0.17 |

The table omits the sources inside a cell, which need all arcs. With them, 26 per cell here, `float` takes 3.0 instead of 4.2 ns. France with doubles
has 3.0 arcs per vertex, of which 1.6 to 2.2 remain, and 45 sources in each cell; it takes 2.1 ns with and without. A summary of 12 instead of 18 operations, for
vectors without unreachable vertices, gains 1 to 10% more.

The build pays 2.5 to 3.9 µs per vertex on `float`, about a fifth of its time, and 0.5 to 0.8 µs on France. The index grows from 73 to 78 bytes per vertex, and decoding from 70 to 270 ns.

Integers do not get entry arcs. They would save 85 ns per vertex and run, of which a pass for the inside sources would take half back, so the build would be repaid after about 50 runs.

## Out of the build

A refresh is one build and one run, so it paid 3 µs per vertex to save 0.6. Entry arcs are therefore no longer stored. A node selects them when a second batch of at least 256 sources sweeps a cached cell.
That batch is the slow one. Waiting for the fifth would be optimal in the worst case, but a program that is swept twice is usually swept all day.
