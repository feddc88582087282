# What a refresh still costs

**Problem.** A refresh of `transport-26` was 2.5 times as fast as release 0.2.0 on the first night and 3.3 times on the second, where the target is 4. **The target is still missed.**
This round removed about a tenth of the index's processor time, over half of the routed bytes, and [two or more stages](index-stages.md#subtrees).

## The profile

Eight nodes on a 32-core EPYC, seed 4417; six clusters, of which three had the smaller routed rows and the subtrees. The ranges leave out one cluster whose host stole 35 core-seconds.

| `transport-26` | First night, s | Its core-seconds | Second night, s | Its core-seconds |
|---|---|---|---|---|
| Upload; the nodes' time only | 2.3 to 5.8 | 9 to 12 | 1.3 to 4.5 | 7 to 10 |
| Derivation | 5.2 to 7.7 | 136 to 152 | 3.8 to 6.0 | 96 to 108 |
| Index | 8.7 to 9.6 | 225 to 265 | 8.0 to 11.6 | 227 to 256 |
| Depot run | 2.2 to 2.5 | 59 to 64 | 1.7 to 2.3 | 47 to 57 |

The second night's 385 to 417 core-seconds alone are 12 to 13 s on 32 cores, and the target allows 14.6. The times of the upload and the derivation vary far more than their processor time, so they wait,
probably for the one disk that takes all 7 GB of copies. The index and the depot run keep about nine tenths of the cores busy.

## Measuring a few percent

Alternating runs on a busy host differ by 5 to 8% for equal code, which had hidden every small gain and loss. Here the variants ran **at once, as threads on one core**, and their thread CPU times were compared.
Equal code then differs by about 1%. Each figure below is such a ratio, on a cell of 236,000 vertices after a night unless stated; 1 is 1,750 to 2,200 ns per vertex on a Xeon.

The first pass contracts 78% of the vertices, with one evaluation each, in half of the time. Later passes take 23%, building the lists 13%, the sweep's order 10% and its encoding 7%.

| Change to the cell's index | Time | Kept |
|---|---|---|
| While ties are rare, only every fourth region tests a vertex for them | 0.97 to 0.98; `raster`, `layers` and `express` 0.93 to 0.94 | Yes, once 16 pairs were tested: a corner vertex without pairs had hidden the ties of a small grid. That condition was not timed |
| The inputs' exact weights are copied to the pool at once, not between the lists' cache misses | `float` 0.96 | Yes |
| The slots' codes have a fixed width, and exceptions are collected as indexes first | 0.99 each, at most | Yes |
| Kernels over 128 columns instead of each word that has a neighbor | 1.02 | No |
| Listing bits by `compress`; four at a time; one at a time | 0.98 with AVX-512; 1.03; 1.06 | No |
| No transposed entry when arcs are loaded | 0.99 | No |
| Small regions up to degree 14; two sweeps throughout; percentile 95 | 0.99 to 1.01 | No |
| Ties count as rare up to a sixth of the pairs | 0.97 to 1.05 | No: `layers` keeps 13% more core edges |
| No bounds checks of vectors; no safepoints in loops; the default inlining; as separate JVMs | 0.96 to 1.06 | No |
| A bound on pruning the hubs' edges first: nine tenths of them deleted for free | 0.96; `float` 0.91 | Not built |
| **One generic sweep kernel for 15 and 30 bits**, on a memory segment | **8.5 to 9.2** | No. The species is no constant there, so `ContractionKernels` keeps both copies |

Wrong guess: that the contraction is bound by instructions or by mispredicted loops. Removing either gained nothing. What remains is a flat profile, whose largest line has 11%.

## The derivation

It allocates 215 bytes per row, at no site more than 7%. Restoring the upload's text, hashing and parsing it are half of the workers' time.

| Change | Gain by itself | Kept |
|---|---|---|
| Routed ids as gaps, and weights as patched columns | 1.57 instead of 3.57 bytes per row, on a night's rows in runs of 1,800. It costs the workers about 6% more time | Yes: 100 machines spent more time in the kernel than in their own code while routing |
| The upload's decoder prints from its columns, with a table of four digits | 0.77 to 0.85 of its time; loads gain too | Yes |
| Directory pages are decoded into one set of arrays, and dense ones need no search | The lookups take about 0.7 | Yes |
| A merge that compares three ids without a branch | **1.5** times the search's time: its latency exceeds the mispredictions | No |
| Grouping by runs of one cell, with array copies | About **2** times that step's time | No |
| Exceptions added without a scratch array | About **2** times that step's time | No |

The last four are samples of two nodes that shared the same cores.

**Routing during the parsing** was not built. A chunk's rows are final only when no earlier chunk ends inside a record, and their decimals only when all chunks are read. On one host both phases use all cores.
On many, a slow machine must parse and send its own file either way.

**A lost machine** still [repeats the derivation](edge-directory.md#a-lost-machine). Without durable routed rows, the survivors would have to parse their files again for the lost cells, which is most of the stage,
and the lost machine's own file has no other copy.

## The first night

Its derivation takes 5 core-seconds more per node, and its depot run 1.5. The guess was that unused code is flushed between nights, but `NmethodSweepActivity=0` left the compilers as busy.
The optimizing compiler spent 0.7 s on three versions of the upward search, while kernels of the sweep still ran unoptimized; split in two, it takes 0.04 s before the first run. The rest is hundreds of small methods.

A warm-up derivation was not built. It would move about a second from the first night into the load, which misses its own target.

## Together

`transport-25`, seed 4417, alternating on the EPYC. The later commit, b9b09e4f, has other modules' changes too, and not the split search.

| Three clusters | 73319927 | Later |
|---|---|---|
| Index, core-seconds: first night; second | 135, 127, 130; 142, 139, 125 | 116, 113, 123; 125, 119, 121 |
| Derivation, core-seconds | 95, 89, 86; 64, 52, 49 | 78, 74, 77; 53, 47, 54 |
| First refresh, s | 14.0, 11.9, 11.9 | 10.8, 12.7, 11.6 |
| Second refresh, s | 15.0, 10.5, 8.9 | 9.4, 11.6, 9.1 |

The processor time of the index fell by 9%, and that of the first derivation by 14%. **The elapsed times are within each other's ranges.**

## A local what-if

Medians of seven, in three new clusters of the later commit. The target of 0.5 s at any size is missed.

| Seconds | Upload | Derivation | Index | Together |
|---|---|---|---|---|
| `transport-23` | 0.04 to 0.05 | 0.26 to 0.33 | 0.31 to 0.34 | 0.59 to 0.76 |
| `transport-25` | 0.04 to 0.06 | 0.32 to 0.38 | 0.59 to 0.64 | 1.01 to 1.07 |

These are each node's first derivations. On three nodes that had run several, one took 0.13 s, with about 20 ms in its worker. The index grows by its groups, and [opening them](open-groups.md#the-price) on 32 workers
would add as much to the depot run. A cell's pieces are a third of its chain; its reading, order, encoding and write are serial.

## What stands in the way

| Next | Estimated gain |
|---|---|
| Exact weights inline while they fit 62 bits, and pooled only above | 13% of a `float` cell; less on roads, whose smallest weights set the unit |
| Reading only the ids and weights of a cell whose counts stay | 5% of the derivation's workers |
| Contracting each node's last cells in pieces | 0.2 s of the stage's tail |
| Recording the arcs in the sweep's own layout | 3% of a cell |

Together they would not reach 4 times on a first night, or on `float` and real roads.
