# Resumable loads and index builds

## Problem
A load was one collective step. With one node killed or paused every 15 to 20 s, a 34 s load never finished.

## Options
| Option | Outcome |
|---|---|
| Three stages, each of which reads the previous checkpoint | Not built. Every load would wait for three copies of its edges, about 9 GB for `transport-26`, and read them again |
| Checkpoints as a second artifact of one stage | Not built. It needs new log commands, and a stage with two outputs |
| Three stages, through which the same workers continue | Built. The leader commits a checkpoint and opens the next stage while the workers compute; they wait only to write a part. The catalog is unchanged |

Generated edges, and text that parses quickly, are read again about as fast as they are restored. The edges are therefore stored only if reading
took over 100 ns per stored byte and worker, if an upload has a single copy, or after a first fault. The threshold is an estimate, about ten
times the cost of writing a byte three times; it was not tuned.

A first version always committed two checkpoints, the first of them possibly empty. A restarted load could then never store its edges.
The kind of each checkpoint is now decided when it is written.

The index build contracts its cells as tasks, between two collective stages, and the index shares the tasks' parts instead of copying them.
Cells that were contracted as the sample are passed through the first checkpoint, so they are not contracted twice.

## Measurements
Eight nodes of four threads on one 32-core AMD EPYC host with other tenants. Each run starts a new cluster and uploads the text with one copy, so both
checkpoints are written.

| `transport-25`, alternately | Without checkpoints and tasks, s | With them, s |
|---|---|---|
| Load | 36.8 (disturbed), 17.2, 19.6 | 22.7, 20.4, 18.6 |
| Index | 30.0 (disturbed), 16.8, 16.3 | 21.0, 18.1, 17.3 |

Both cost about 6% in the two undisturbed pairs. For the load, that is within the variation between runs.

| `transport-26`: upload, load and index | Faults | Attempts restarted | Total, s |
|---|---|---|---|
| A new cluster | None | 0 | 73.0 |
| The same cluster again | Two kills, one pause of 6 s | 1 | 74.2 |
| A new cluster | Two kills, two pauses of 6 s | 2 | 85.7 |

The faults were 15 to 27 s apart, and killed nodes were started again after 1 s. All three snapshots gave the same reached count and largest distance from one source.
A phase that is longer than the time between faults still never finishes. At full size, finding the cells is such a phase.
