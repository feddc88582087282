# Every feature through every interface

## Method

Three nodes of one thread and 2.2 GB shared three cores with the client, at commit 206110ac. The host's load average was 60 to 280 on 32 cores, and other measurements and a build used the same
cores during the France run from the sums on. Each figure is one run, and the command line ran first, so it also paid for cold nodes. Only large ratios mean anything. The command line and curl wrote CSV; Python made a DataFrame.

| Input | Graph | Depots by targets |
|---|---|---|
| Small | A mesh of 2,021 vertices with text ids and 17-digit doubles, zero weights, ties and parallel edges | 70 by 100 |
| Mesh | The same with 1.1 M vertices, undirected | 100 by 10,000 |
| France | The roads from cppRouting: 0.9 M vertices and 2.6 M directed edges | 400 by 10,000 |

Seconds for the command line / HTTP / Python:

| Feature | Small | Mesh | France |
|---|---|---|---|
| dry run | 2.35 / - / 0.34 | 0.68 / 0.07 / 0.16 | 1.49 / 0.06 / 0.06 |
| load, with its index | 6.12 / 1.61 / 1.49 | 26.32 / 26.24 / 14.97 | 14.51 / 13.49 / 8.91 |
| sssp | 3.08 / 1.37 / 0.79 | 1.47 / 0.55 / 0.54 | 1.71 / 0.88 / 0.80 |
| sssp with targets | 2.00 / 1.00 / 0.93 | 1.72 / 0.80 / 0.80 | 4.41 / 2.30 / 1.61 |
| inbound sssp with targets | 2.46 / 0.37 / 0.34 | 1.43 / 0.64 / 0.72 | 4.22 / 2.23 / 1.89 |
| table | 2.17 / 0.12 / 0.13 | 5.01 / 1.41 / 0.80 | 6.72 / 4.34 / 3.14 |
| stored table | 1.83 / 0.05 / 0.09 | 1.88 / 0.49 / 0.33 | 5.57 / 1.44 / 0.86 |
| inbound table | 1.55 / 0.04 / 0.07 | 1.81 / 0.56 / 0.35 | 4.38 / 1.74 / 0.90 |
| distance | 0.58 / 0.03 / 0.03 | 0.60 / 0.15 / 0.10 | 1.02 / 0.08 / 0.06 |
| path | 0.61 / 0.05 / 0.03 | 0.79 / 0.10 / 0.14 | 1.23 / 0.19 / 0.08 |
| nearest | 0.93 / 0.06 / 0.04 | 2.08 / 0.75 / 0.68 | 6.46 / 7.51 / 5.11 |
| routes of 1,000 pairs (small: 100) | 1.31 / 0.08 / 0.09 | 7.08 / 4.70 / 4.11 | 14.95 / 8.50 / 8.03 |
| table with one sum | 1.36 / 0.11 / 0.21 | 9.07 / 5.38 / 5.30 | 33.27 / 29.64 / 27.99 |
| flows of the same pairs | 0.42 / 0.03 / 0.34 | 1.43 / 0.94 / 1.51 | 9.16 / 14.03 / 11.37 |
| nearest with geometry | 0.68 / 0.04 / 0.05 | 2.74 / 1.83 / 1.32 | 6.18 / 6.99 / 5.64 |
| snap 100,000 points (small: 1,000) | 0.81 / 0.12 / 0.05 | 5.49 / 2.95 / 2.43 | 15.74 / 9.52 / 8.06 |
| tree | 0.54 / 0.10 / 0.11 | 0.96 / 0.28 / 0.27 | 1.41 / 0.62 / 1.10 |
| tree export | 0.74 / 0.04 / 0.09 | 1.94 / 0.95 / 1.10 | 3.21 / 0.71 / 2.99 |
| terminal tree | 0.90 / 0.25 / 0.18 | 2.86 / 1.08 / 0.97 | 3.23 / 1.62 / 2.05 |
| terminal export | 0.74 / 0.03 / 0.04 | 0.94 / 0.28 / 0.20 | 2.25 / 0.58 / 0.59 |
| edge export | 0.73 / 0.04 / 0.03 | 2.22 / 1.19 / 1.03 | 4.13 / 2.41 / 2.16 |
| small derivation, with its index | 1.51 / 0.43 / 0.41 | 3.15 / 1.83 / 1.47 | 5.99 / 4.42 / 3.78 |
| what-if sssp | 0.98 / 0.19 / 0.26 | 2.14 / 0.94 / 0.72 | 6.32 / 2.78 / 4.75 |
| what-if table | 0.88 / 0.04 / 0.05 | 2.01 / 0.66 / 0.31 | 5.50 / 1.61 / 0.90 |
| differences | 0.89 / 0.05 / 0.13 | 1.78 / 0.43 / 0.39 | 6.88 / 3.60 / 1.99 |
| refresh of 90% of the weights, with its index | 1.49 / 0.49 / 0.47 | 9.00 / 3.74 / 2.92 | 8.50 / 3.50 / 2.51 |
| refresh sssp | 0.89 / 0.13 / 0.18 | 1.14 / 0.48 / 0.56 | 4.08 / 2.00 / 1.67 |
| refresh table | 1.15 / 0.05 / 0.06 | 1.74 / 0.35 / 0.21 | 6.86 / 1.62 / 0.84 |
| refresh tree | 0.55 / 0.08 / 0.11 | 0.72 / 0.19 / 0.29 | 2.30 / 0.32 / 0.34 |
| refresh tree export | 0.80 / 0.04 / 0.04 | 1.70 / 0.82 / 0.74 | 4.15 / 0.82 / 1.01 |
| 12 sources without the index | - / 0.21 / - | - / 2.60 / - | - / 2.67 / - |
| all distances of 4 of them | - / 0.05 / - | - / 2.32 / - | - / 1.46 / - |
| verify 4 sources | 0.47 / 0.12 / 0.12 | 2.16 / 1.20 / 0.91 | 3.59 / 1.18 / 1.28 |
| verify tree | 0.50 / 0.08 / 0.09 | 1.08 / 0.30 / 0.37 | 2.17 / 0.66 / 0.83 |
| backup | 0.75 / 0.27 / 0.26 | 0.91 / 0.43 / 0.49 | 2.49 / 0.65 / 0.70 |
| restore | 0.82 / 0.28 / 0.31 | 1.44 / 0.61 / 0.67 | 2.92 / 1.51 / 1.12 |
| restored table | 1.02 / 0.05 / 0.14 | 1.69 / 0.65 / 0.31 | 6.13 / 2.06 / 0.99 |
| audit | 0.62 / 0.08 / 0.05 | 0.65 / 0.08 / 0.14 | 1.47 / 0.21 / 0.19 |

## Answers

No answer was wrong. Distances of four depots were compared with SciPy's Dijkstra, within 10⁻¹², in every table; trees with a separate Kruskal, edge by edge; snaps with a k-d tree. Sums and flows were
recomputed from the exported routes. A terminal tree was only checked to be a forest whose leaves are terminals.

- The cached id lists were read 24 times with integer and text ids: after added vertices, few and 80,000, in sibling derivations, and after snapshots were deleted and created again under the same name.
- After a refresh, the tree and all distances of two sources were also right on `kronecker-18`, which has no index, `free_zones-19`, and `terminals-22`.
- No graph had more than 21 cells, so deep subtree stages and broadcasts of many chunks may not have been reached.

## The command line's start

The widest gap was the command line's: 0.6 to 2 s for an export that takes HTTP 0.05 s. A class log showed that reading a list of 100 ids took a third of that. The training run of the start-up cache read no
list, and its stub had fallen behind the API, so that its `export`, `cluster status` and `load` ended early, unnoticed. A test now requires that all its commands succeed.

Processor seconds of the client, in alternating runs. The first four rows are the table of France:

| Change | Before | After | Kept |
|---|---|---|---|
| Training on lists, exports and snaps | 2.43, 2.49 | 2.04, 2.06 | Yes |
| No generated accessors for reflection | 2.04, 2.06 | 1.89, 1.93 | Yes |
| Only the quick compiler | 1.89, 1.93 | 1.32, 1.33 | No: TLS needs the optimizing one for AES |
| Thresholds of the optimizing compiler times 20 | 1.94, 2.16 | 1.52, 1.69 | No: the wall time was the same, and TLS was not measured |
| The kept ones, and rows read without streams and patterns: the table of France | 2.21 to 2.48 | 1.58 to 1.87 | |
| The same: the small table | 1.73 to 1.82 | 1.33 to 1.37 | |
| The same: `sssp` on the small graph | 1.07 to 1.10 | 0.88 to 0.89 | |
| The same: `snap` of 100,000 points | 2.09 to 2.33 | 1.80 to 2.00 | |

## Snapping

Of the nodes' samples, 60% were in the search of the R-tree, mostly in its priority queue. A flat binary tree, searched depth-first, has replaced it. Alone in a JVM it gains only 9%. On the nodes, 100,000 points of
France took 2.7 to 4.4 processor seconds before and 2.1 to 3.0 after, with equal responses; those runs did not alternate. The whole command then took 3.2 to 3.8 s and Python 2.1 to 2.4 s at a load average of 120 to 165,
so the target of 2 s is still missed. A search takes 5 µs alone, and a point 25 µs on the nodes. The likely cause, not measured, is that the boxes of the nine cells overlap, so that many points first search a distant cell.

## What stands in the way

A table with a sum took 12.5 s on France, against 0.95 to 3.1 s for the depot run, and 5.3 s against 0.55 s on the mesh. It is unchanged: [its sweeps and walks](bulk-routes.md#what-stands-in-the-way) need another design.
The same sweeps make 1,000 routes from up to 400 depots cost 8 s, since the cost follows the sources and not the pairs.
