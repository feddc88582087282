# Exact sums of doubles

## Problem

Weights with 17 digits, which OpenStreetMap tools and any computed cost give, were stored as doubles and added with a
rounding after each addition. That addition is not associative, so a shortcut could change an answer, and such snapshots
got no index. France's roads took 60 s for 500 sources, against 1.7 s with rounded weights.

Exact addition is associative. A distance is now the exact sum, rounded once, which is Python's `math.fsum` over the route.
Stored snapshots keep their arithmetic, because reads recompute distances. `--weight-type float64` still selects it.

## The representation

| Option | Verdict |
|---|---|
| Round the weights to fixed point | Changes the user's data. Stays an option, `--weight-decimals` |
| A pair of doubles everywhere | Best for the SIMD kernel, but it has no general form for wider ranges, and doubles make poor bucket keys |
| Integer words of 63 bits | Fewest words, but two of them are not a pair of doubles, so the kernel would repack every value |
| **Integer words, 52 bits in each after the first** | Chosen. Two words convert to the kernel's pair by two casts, and one loop covers any count |
| Further words in a parallel array | The first plan. It needs two arrays in every signature and, by count, two cache lines per relaxation. Not built |
| **The words of a distance adjacent in one array** | Chosen. With one word, every array is what it was before |

A secondary weight can follow as further words, since comparison is lexicographic.

The load counts the lowest and the highest set bit of every weight in two histograms, which add across workers, so the
scale does not depend on the node count. The lowest bit gives the unit. The sum of all weights bounds every distance, and
it goes at the top of the first word, so that this word is as fine a bucket key as it can be. The bound is pessimistic, by
about the ratio of the edge count to the longest route. The first word may therefore grow from 52 to 61 bits before a third
word is added; the kernel checks its own range. No graph is refused: the whole range of doubles takes 41 or 42 words.

Two words of at most 53 bits round by one floating-point addition of two exact products. Otherwise the 63 leading bits
and a sticky bit go through the conversion from `long`. A subnormal sum is exact, so nothing rounds twice.

## What is rounded, and what is not

Stored columns, seeds, routes and `verify` use the words. With rounded distances a route could take an arc that is tight
only after rounding, and `math.fsum` over it would differ; `verify` could not check an arc at all. Summaries, checksums,
minima, `--max-distance` and `--nearest` use the rounded values, so they agree with what an export prints. A route prunes
by a cell's stored minimum, which may have been rounded up, so it uses the double below it.

## The plain search

Thread CPU time of one wave of 8 sources on `float-20`, two workers, in ns per distance. The variants alternated on a busy
host (load about 40), and the first round includes compilation.

| Weights | Words | First word as the bucket key | Rounded distance as the key of three or more words |
|---|---|---|---|
| `--weight-type float64` | 1 | 255, 224, 203 | 278, 191, 204 |
| Exact | 2 | 300, 328, 253 | 274, 310, 288 |
| Every 1000th weight is 1e13 | 2 | | 282, 285, 259 |
| Every 1000th weight is 1e-15 | 3 | 780, 690, 639 | 906, 831, 840 |
| Every 1000th weight is 1e30 | 3 | 4582, 4741 | 597, 518, 513 |

Two words cost 1.2 to 1.6 times one, with the same supersteps and relaxations. An arc takes 20 bytes instead of 12, and a
distance 16 instead of 8. Their loop is branch-free like the integer one; other counts use a generic loop.

A wrong guess: that the first word is always a good key. Users mark closed roads with weights like 1e30. The first word of
every ordinary distance is then 0, the search degrades to Bellman-Ford, and it relaxed each arc 10.6 times. With three or
more words the buckets now use the rounded distance, which restores 1.01 relaxations per arc and costs about a fifth where the
first word was good. With two words the first one has at least 52 of at most 113 bits, and stays the key.

## Distances of more than 104 bits in the index

A weight like 1e-15, the noise of a subtraction, gives every distance behind it more bits than a pair of doubles has. Such
sources fell to the scalar sweep. `TripleLaneSweep` takes them in lanes of three integer words: the borrows of one
subtraction compare two sums, and only a vertex needs a carry. Its rounding and summaries are scalar, and have not been
profiled. A kernel for any word count would keep its minima in memory instead of registers, and was not built.

Wall time of `sssp` with 128 sources on `float-20`, two nodes of two workers, on a busy host, in seconds. The command's start
is included. The exports of four sources were identical before, after, and without the index.

| Weights | Before | After |
|---|---|---|
| As generated, two words | 1.5, 1.0 | 2.8, 1.1, 1.1 |
| Every 1000th weight is 1.2e-15 | 10.0, 10.2 | 4.1, 3.0, 2.4 |
| Every 1000th weight is 1e30 | 12.7, 13.5 | 1.4, 1.5, 1.2 |

The runs did not alternate, and "after" also has the narrowed sweep (exact-sweep.md), which is what serves the last row.

## Checks

`ExactDijkstra` adds `BigInteger` numerators and shares no code with `DistanceLayout`. `RandomGraphs.createExactGraph` draws
near ties, zeros, 1e-9 beside 1e6, subnormals and 1e300, and a quarter of the mixed graphs are such. The verifier's test
changes only the last word of a distance. A Python test compares exports with a Dijkstra on `Fraction`, and every prefix of
a route with `math.fsum`.
