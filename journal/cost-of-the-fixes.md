# What the fixes cost the main job

`bin/benchmark` on `transport-24`, 8 nodes of 10 GiB on a 32-core AMD EPYC, three alternating runs of each commit. Times are in seconds.

| Step | fe5e171 | d16b933 |
|---|---|---|
| Load with upload | 22.1, 14.9, 14.5 | 17.5, 16.4, 16.9 |
| Index | 13.5, 10.5, 10.6 | 11.1, 10.6, 11.3 |
| First run of 500 depots | 2.28, 1.75, 1.73 | 1.77, 1.79, 1.88 |
| Later runs | 1.28 to 1.54 | 1.22 to 1.55 |
| Tree | 0.72 to 0.76 | 0.78 to 0.80 |
| Derivation | 3.7, 3.2, 2.9 | 3.8, 3.7, 3.9 |
| Generating and loading `kronecker-26` | Stopped unfinished after 75 | 23.2, 23.5, 21.3 |

A load now [syncs three copies of its upload](bugs/upload-lost-within-tolerance.md), and a derivation [confirms the parts that it shares](bugs/derive-shares-lost-copy.md).

The same graph, generated on the nodes, after the later fixes of memory and scheduling. Each job's time is the median of three repeats in one run.

| Step | fe5e171 | c2f5323f |
|---|---|---|
| Generating and loading | 16.9, 13.0, 10.7 | 13.3, 10.9, 10.6 |
| Index | 13.4, 13.1, 9.8 | 13.2, 10.7, 10.4 |
| 500 depots | 0.93, 0.97, 0.71 | 1.11, 0.83, 0.87 |
| 16 depots without the index | 2.99, 2.13, 2.08 | 2.65, 2.20, 2.11 |
| Tree | 0.36, 0.28, 0.28 | 0.34, 0.29, 0.25 |

Every median of c2f5323f lies within or below the range of fe5e171.

The same after the [synced mark of the log](bugs/torn-log-write.md) and the [accounting of a wave's rows](bugs/row-copies-exhaust-heap.md), on a host that was shared and noisy.

| Step | fe5e171 | e5066cb2 |
|---|---|---|
| Generating and loading | 16.5, 17.4, 14.3 | 16.5, 17.6, 16.2 |
| Index | 14.4, 14.7, 14.8 | 15.1, 15.3, 15.5 |
| 500 depots | 1.21, 1.19, 1.15 | 1.66, 1.43, 1.34 |
| One source | 0.33, 0.31, 0.36 | 0.36, 0.35, 0.32 |
| Tree | 0.48, 0.47, 0.58 | 0.45, 0.55, 0.53 |

The medians of the index and of the depots are 4% and 20% higher. The share of each fix was not measured.

The same after the [smaller index build](bugs/accepted-job-exhausts-heap.md) and the [deadlines of changes](bugs/effect-after-unavailable.md).

| Step | fe5e171 | With these fixes |
|---|---|---|
| Generating and loading | 15.5, 11.9, 12.3 | 11.9, 12.2, 12.2 |
| Index | 11.7, 11.6, 12.1 | 12.5, 13.4, 12.6 |
| 500 depots | 1.44, 0.87, 0.98 | 0.92, 1.13, 1.01 |
| One source | 0.20, 0.22, 0.22 | 0.24, 0.24, 0.25 |
| Tree | 0.34, 0.28, 0.30 | 0.33, 0.34, 0.31 |

The medians of the index and of one source are 8% and 10% higher. The others lie within the range of fe5e171.

The same graph as an uploaded text file, after the [gradual start of uploads](bugs/slow-upload.md) and the [search for inner totals](bugs/total-before-other-rows.md).

| Step | fe5e171 | 016ed620 |
|---|---|---|
| Load with upload | 22.6, 16.3, 14.5 | 18.7, 18.8, 17.1 |
| Index | 13.0, 12.3, 11.0 | 14.0, 13.2, 12.2 |
| 500 depots | 1.22, 1.01, 0.86 | 1.16, 1.02, 0.96 |
| One source | 0.22, 0.26, 0.22 | 0.26, 0.24, 0.19 |
| Tree | 0.34, 0.32, 0.29 | 0.56, 0.29, 0.33 |

The medians of the load, the index and one source are 15%, 7% and 8% higher. Only that of the index lies outside the range of fe5e171.

The same after the [check of a connection's peer](bugs/misdirected-connection.md) and the further checks of totals and cut rows.

| Step | fe5e171 | b7a9f6cd |
|---|---|---|
| Load with upload | 20.9, 14.0, 12.8 | 17.0, 15.5, 15.7 |
| Index | 12.7, 10.2, 10.2 | 11.5, 10.5, 10.1 |
| 500 depots | 1.41, 0.84, 0.85 | 0.91, 0.88, 0.90 |
| One source | 0.21, 0.21, 0.17 | 0.24, 0.21, 0.19 |
| Tree | 0.29, 0.29, 0.28 | 0.30, 0.27, 0.28 |

The medians of the load, the index and the depots are 12%, 3% and 6% higher, and the others equal. All lie within the range of fe5e171, whose first run was slow.
