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

A load now [syncs three copies of its upload](bug-upload-lost-within-tolerance.md), and a derivation [confirms the parts that it shares](bug-derive-shares-lost-copy.md).
