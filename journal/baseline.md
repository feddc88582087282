# Baseline

Tag `baseline`, commit `76376a4d7e473e8b55a376d6b0691e5013a4b666`: the first version that runs both jobs end to end. It
has no index. Eight node processes of four workers each share one 32-core AMD EPYC virtual machine (125 GB, one disk
that wrote 846 MB/s with fsync). Times are from submission to completion, with results on three simulated machines.

## transport-26, seed 1

Loaded from its text file. Ours and the peers ran alternately, twice; the first run of a job includes JIT compilation.
Other work on the host was paused, but some that had already started was still running, and GAPBS was slower than its
2.7 to 2.9 s on an idle host of this kind. The ratios are therefore generous; `docs/performance.md` has current ones.

| Job | Runs, s | Peer | Peer's runs, s | Ratio of the slower runs |
|---|---|---|---|---|
| Load | 60.0 | GAPBS converter (serial parser, 8 threads, timed separately) | 74.9 | |
| 16 depots | 16.4, 14.7 | GAPBS, Δ 200, 16 times the mean of 2 sources | 62.5, 57.1 | 3.8 |
| Tree | 1.33, 0.76 | PBBS filter-Kruskal | 2.75, 2.64 | 2.1 |

| Job | Supersteps | Bytes sent | Bytes per frame | Relaxations per arc | Work imbalance | Stored bytes per replica |
|---|---|---|---|---|---|---|
| Load | 345 | 18.9 G | 44,716 | | | 2.63 G |
| 16 depots | 216 | 37.6 M | 654 | 1.07 | 2.42 | 1.61 G |
| Tree | 38 | 40.8 M | 1,808 | | 1.01 | 21.8 M |

The snapshot has 288 cells, 8 hubs and 584,325 boundary vertices (0.87%). The first depot's distance sum is
6964373356317 and the forest's weight 7979266474, both the reference values; two depots a run and the tree also passed
`verify`. At this rate 500 depots would take about 460 s and store 50 GB per replica, which is why they were not run.

## transport-22, seed 1

Through the CLI, once, at a host load of about 50.

| Job | Time, s | Supersteps | Bytes sent | Relaxations per arc | Work imbalance | Stored bytes per replica |
|---|---|---|---|---|---|---|
| Load | 10.0 | | | | | 147 M |
| 500 depots, 15 waves | 36.0 | 1,568 | 142 M | 1.02 | 2.07 | 3.14 G |
| Tree | 0.45 | 28 | 5.8 M | | 1.02 | 1.3 M |

The first depot's sum (185308873182) and the forest's weight (498756484) are the reference values. `verify` accepted all
500 depots, in 9.6 s, and the tree.

Bremen, Seattle, the sea lanes, OpenFlights and the Graphalytics graph each gave their reference reached count, largest
distance, distance sum, forest size, forest weight and sum of forest edge positions.

## Rooflines, for transport-26

These are estimates from the sizes above and assumed unit costs, not measurements.

| Job | Limit | Arithmetic | Bound | Measured |
|---|---|---|---|---|
| 16 depots | Disk | 3 × 1.61 GB at 846 MB/s | 5.7 s | 14.7 s |
| | Cores | 16 × (530 M arcs × 2 ns + 67 M queue operations × 20 ns) / 32 | 1.2 s; 2.9 s at the measured imbalance | |
| Tree | Cores | 265 M edges × 14 ns / 32 ([boruvka.md](boruvka.md)) | 0.12 s | 0.76 s |
| | Barriers and disk | 38 × 1 ms, and 65 MB at 846 MB/s | 0.11 s | |
| Load | Disk | 3 × 2.63 GB at 846 MB/s | 9.3 s | 60 s |
| | Cores | Parsing 265 M rows at 25 M/s, and 625 CPU s in the partitioner, over 32 | 20 s | |

The disk alone limits a plain search to 0.36 s per source on this host, 8 times GAPBS at best. No tuning of the kernel
reaches 100 times: the depot run needs the index, both to search less and to store less.
