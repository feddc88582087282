# The final measurements of 0.3.0

The raw runs behind [Performance](../docs/performance.md); no completed run is left out. [Earlier measurements](earlier-measurements.md) has those that they replace.
All have seed 48157. Except for France, they ran on eight nodes of four workers, on idle virtual machines with 32 AMD EPYC cores, AVX2 and 128 GiB. The night, the shapes and the rest each had a machine of their own.
*Waited* is the CPU seconds for which the virtual processors waited for their host. No check failed.

## The night

`night --scale 26 --memory-per-node 8g --nights 2 --oracle-sources 0 --verify-sources 1`, in run order. Seconds of the first and the second night. The last two rows are `--model float --scale 24` with 11 GB.

| Commit | Waited | Base: load; with index | Refresh | Upload | Derivation | Index | Depot run | CPU: all | Upload | Derivation | Index | Depot run |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| 13cda3d7 | 156 | 37.1; 67.4 | 60.3, 58.6 | 18.0, 18.0 | 17.3, 16.9 | 21.4, 20.8 | 3.61, 2.96 | 1145, 1080 | 135, 93 | 438, 410 | 475, 503 | 97, 73 |
| fee0c015 | 7 | 25.4; 40.0 | 20.6, 20.0 | 5.3, 3.9 | 5.1, 5.6 | 8.0, 8.5 | 2.23, 2.00 | 412, 385 | 11, 8 | 132, 94 | 214, 232 | 55, 52 |
| 13cda3d7 | 1 | 22.3; 45.6 | 49.0, 50.0 | 13.4, 12.9 | 18.4, 18.8 | 14.4, 15.9 | 2.79, 2.36 | 857, 805 | 66, 44 | 345, 320 | 370, 378 | 76, 63 |
| fee0c015 | 1 | 23.7; 42.3 | 18.3, 19.3 | 2.6, 4.0 | 4.9, 5.7 | 8.4, 8.0 | 2.34, 1.66 | 424, 365 | 10, 8 | 130, 90 | 227, 223 | 58, 45 |
| 13cda3d7 | 1 | 21.7; 45.3 | 47.4, 52.0 | 8.4, 15.1 | 20.0, 12.5 | 16.2, 20.8 | 2.81, 3.62 | 867, 866 | 62, 43 | 343, 335 | 383, 416 | 79, 73 |
| fee0c015 | 1 | 23.4; 37.3 | 24.3, 15.6 | 4.4, 1.3 | 6.7, 3.6 | 10.8, 9.0 | 2.38, 1.62 | 456, 357 | 12, 7 | 134, 88 | 248, 217 | 61, 45 |
| `float`, ff20b4eb | 1 | 11.6; 19.7 | 12.8, 10.2 | 2.0, 1.2 | 3.2, 2.3 | 3.8, 3.8 | 3.86, 2.99 | 279, 233 | 11, 8 | 73, 49 | 97, 96 | 98, 80 |
| `float`, 13cda3d7 | 1 | 11.2; 28.0 | 24.6, 21.7 | 3.7, 3.4 | 7.4, 5.7 | 10.7, 10.5 | 2.83, 2.15 | 547, 456 | 40, 24 | 188, 137 | 246, 240 | 73, 55 |

The second night's new bytes per edge, for the snapshot and the index, fell from 8.74 and 7.19 to 1.42 and 6.07, and on `float` from 13.9 and 19.1 to 6.9 and 17.8.
The target of 4 times is missed: the CPU time fell by 2.4, and the index is 60% of what remains. The depot run on `float` is slower than the release's in this one pair; the cause was not examined.

### France

`night --edges roads.csv --directed --nodes 3 --fault-tolerance 1 --memory-per-node 2g --nights 3 --oracle-sources 2 --verify-sources 2`, on three cores of a busy 32-core Xeon, in run order. The manual has the last six rows.

| Commit | Load average | Base with index | Planning | Refresh | CPU | Upload | Derivation | Index | Depot run |
|---|---|---|---|---|---|---|---|---|---|
| 13cda3d7 | 84 | 28.7 | 0.0 | 10.2, 7.9, 5.9 | 28.6, 21.0, 15.4 | 0.5, 0.5, 0.4 | 3.5, 2.6, 1.8 | 3.6, 3.5, 2.5 | 2.7, 1.4, 1.2 |
| 39d434f5 | 62 | 33.1 | 15.2 | 8.8, 5.3, 4.8 | 16.4, 11.2, 10.2 | 1.7, 0.4, 0.6 | 2.4, 1.3, 1.4 | 2.1, 1.6, 1.5 | 2.6, 2.0, 1.3 |
| 13cda3d7 | 65 | 31.8 | 0.0 | 13.3, 9.9, 6.9 | 34.0, 23.7, 17.3 | 0.8, 0.5, 0.4 | 5.0, 3.6, 2.4 | 4.6, 4.3, 2.7 | 2.9, 1.6, 1.4 |
| 39d434f5 | 82 | 28.1 | 14.1 | 7.4, 4.4, 3.5 | 18.0, 10.7, 9.0 | 0.7, 0.6, 0.4 | 1.8, 1.3, 0.8 | 2.1, 1.3, 1.2 | 2.8, 1.3, 1.1 |
| 13cda3d7 | 76 | 28.5 | 0.0 | 12.2, 7.9, 6.0 | 32.1, 21.9, 16.3 | 0.6, 0.5, 0.4 | 4.2, 2.4, 1.8 | 3.8, 3.5, 2.6 | 3.7, 1.4, 1.2 |
| 39d434f5 | 79 | 28.1 | 13.7 | 6.3, 4.4, 4.0 | 17.0, 10.8, 9.5 | 0.4, 0.4, 0.4 | 1.5, 1.2, 1.0 | 1.9, 1.3, 1.2 | 2.4, 1.5, 1.3 |
| 13cda3d7 | 226 | 22.8 | 0.0 | 9.9, 6.5, 5.1 | 26.0, 16.8, 12.7 | 0.5, 0.4, 0.4 | 3.6, 2.3, 1.5 | 3.0, 2.7, 2.1 | 2.8, 1.1, 1.1 |
| fee0c015 | 186 | 24.5 | 10.4 | 6.4, 3.4, 3.0 | 15.2, 8.9, 7.4 | 1.1, 0.3, 0.3 | 1.5, 0.8, 0.7 | 1.6, 1.2, 1.0 | 2.2, 1.1, 0.9 |
| 13cda3d7 | 157 | 25.6 | 0.0 | 7.6, 6.3, 5.0 | 21.3, 17.5, 13.7 | 0.4, 0.4, 0.3 | 2.7, 1.9, 1.6 | 2.8, 2.7, 2.2 | 1.6, 1.3, 0.9 |
| fee0c015 | 122 | 35.4 | 13.7 | 8.9, 4.6, 3.4 | 18.5, 10.7, 8.6 | 0.8, 0.5, 0.4 | 2.5, 1.0, 0.8 | 2.8, 1.5, 1.1 | 2.8, 1.6, 1.1 |
| 13cda3d7 | 98 | 38.8 | 0.0 | 12.6, 8.7, 8.1 | 28.5, 18.4, 16.0 | 0.6, 0.6, 0.5 | 4.8, 2.5, 2.4 | 4.1, 3.7, 3.7 | 3.1, 1.8, 1.6 |
| fee0c015 | 70 | 32.3 | 9.8 | 6.3, 3.9, 3.1 | 14.6, 8.7, 7.5 | 1.2, 0.5, 0.4 | 1.7, 1.0, 0.7 | 1.4, 1.1, 1.0 | 2.1, 1.2, 1.0 |

## The day

`day --scale 26 --memory-per-node 11g --what-ifs 30 --oracle-sources 0 --verify-sources 1` at ff20b4eb: 27 local and 3 scattered what-ifs, about 730 distances and 200 paths, and no miss. The last column has 9 and 1 what-ifs.

| | Plain | `--kill worker` | `--kill leader` | `--one-at-a-time` |
|---|---|---|---|---|
| Waited; the whole run, s | 56; 230 | 11; 211 | 6; 207 | 4; 107 |
| Local, s: p50, p95, maximum | 2.47, 6.33, 7.99 | 2.41, 3.54, 3.90 | 2.46, 3.94, 4.32 | 1.82, 2.10, 2.10 |
| Until indexed: p50, p95 | 1.19, 3.50 | 1.05, 1.85 | 1.15, 2.09 | 0.92, 1.24 |
| Derivation | 0.37, 1.42 | 0.32, 0.78 | 0.34, 0.75 | 0.28, 0.54 |
| Index | 0.87, 2.25 | 0.70, 1.14 | 0.76, 1.46 | 0.57, 0.82 |
| Depot run | 0.88, 2.40 | 1.06, 1.85 | 1.06, 1.97 | 0.71, 0.90 |
| Table | 0.24, 0.63 | 0.21, 0.43 | 0.20, 0.37 | 0.19, 0.23 |
| Scattered: p50, maximum | 15.3, 16.2 | 12.5, 14.4 | 12.6, 13.0 | 9.8 |
| `distance`, ms: p50, p95, p99 | 17, 221, 418 | 13, 50, 81 | 13, 48, 96 | |
| `path`, ms | 87, 453, 645 | 62, 163, 211 | 61, 211, 332 | |

The plain day misses the p95 of 5 s, while both days with a kill meet it. Its host withheld five to nine times as much processor time, which may be the cause; it was not repeated.
A local what-if's result has 61.9 MB and the base's 19.0 MB. A scattered one stores 223 MB of snapshot and 1.2 GB of index.

## Single jobs

At ff20b4eb with 11 GB per node, a script ran these commands in turn on the text of `transport-26`, and read the nodes' CPU time from `/proc`. It waited 3 s.

| Command | Whole command, s | Job, s | CPU, s |
|---|---|---|---|
| `load`; waiting for the index | 32.83; 14.11 | | 718; 382 |
| `sssp` | 2.71, 2.06, 1.97, 1.98 | 2.01, 1.55, 1.45, 1.38 | 56.7, 44.0, 41.9, 40.4 |
| `export --targets-file` of two of these jobs | 2.34, 1.74 | | 43.4, 33.0 |
| `sssp --targets-file` | 2.13, 2.10 | 1.50, 1.45 | 44.3, 41.7 |
| Its `export`, with the same rows | 1.04, 0.88 | | 3.7, 2.6 |
| One source | 0.74, 0.58 | 0.33, 0.23 | 5.2, 4.9 |
| `mst` | 1.92, 0.82 | 1.57, 0.49 | 37.4, 8.4 |
| `cluster start` after a stop | 6.72 | | 118 |
| `sssp` at once | 4.38, 2.31 | 3.38, 1.64 | 89.0, 48.8 |

## Shapes

At c1cf1940 with 11 GB per node and `--fault-tolerance 0`: `generate`, `sssp`, `mst` and `verify`, with the jobs' own seconds. No run waited for more than 3 s. The planning of `free_zones` was cancelled before its runs.

| Shape | Load; index, s | Depot run, s | CPU, s | CPU-ns per distance | Result, GB | Work imbalance | Relaxations per arc | Tree, s | CPU, s |
|---|---|---|---|---|---|---|---|---|---|
| `kronecker-26`, 21,709,736 vertices | 32.7; 22.1 | 11.36, 7.34 | 239, 177 | 16 | 2.07 | 1.07 | 1.22 | 3.73, 2.27 | 78, 30 |
| `attachment-26` | 31.2; 33.3 | 26.37 | 624 | 19 | 9.83 | 1.09 | 0.65 | 5.24, 4.17 | 105, 91 |
| `raster-26` | 23.1; 33.7 | 14.25, 12.32 | 367, 290 | 8.6 | 1.48 | 1.13 | 0.074 | | |
| `free_zones-26` | 20.2; 10.4 | 1.75, 1.14 | 49, 32 | 1.0 | 0.009 | 1.09 | 0.0001 | | |
| `flights-26` | 22.8; 22.5 | 28.30 | 802 | 24 | 3.35 | 1.04 | 0.044 | | |
| `random-23` | 9.4; 4.9 | 49.21 | 1,336 | 319 | 5.82 | 1.38 | 5.32 | 0.71, 0.62 | 15, 13 |
| `terminals-26` | 23.9; 39.3 | 38.70 | 1,078 | 32 | 7.21 | 1.02 | 0.031 | | |
| `transport-26 --no-index` | 21.9; 12.4 | 137.78 | 3,557 | 106 | 0.58 | 1.73 | 7.19 | | |

Only `free_zones` meets its target. The release was not timed beside these runs.

## The first load, and depot runs on `float`

Release 0.2.0 and db25ec47 ran alternately with seed 7351, `--jobs depots --verify-sources 1`, and eight nodes of 8 GB. The host was disturbed: the virtual processors waited 1,941, 127 and 158 s in the release's runs, and 425, 17 and 136 s in the others.
The release's first run reached its timeout before `float` had ended.

| Seconds | 0.2.0 | db25ec47 |
|---|---|---|
| `transport-25` from text: load; index | 73.1, 25.6, 38.6; 35.2, 17.7, 19.6 | 30.9, 21.9, 21.6; 16.0, 11.9, 11.5 |
| Three depot runs on `float-24`, per cluster | 3.5, 2.6, 2.7; 3.7, 2.8, 2.8 | 4.1, **6.9**, 2.7; 3.8, **6.3**, 2.6; 4.6, **6.7**, 3.7 |

The first load with its index is 1.7 times as fast by medians, and 1.3 times in the quietest pair. On `float` the third run is level with the release, and stores 8 instead of 184 MB.
**The second run is a regression** in all three clusters. A recompilation of the sweeps of exact sums was the first suspect, but the cause was [the selection of entry arcs](bugs/second-run-selects-entry-arcs.md).
