# Exports and subset queries

Unless marked idle, times are from a shared 32-core AMD EPYC host at a load average of 50 or more.

## Pieces

A piece used to be a whole cell, up to gigabytes. The client spilled it to a temporary file, every piece asked the leader
for the job and parsed all targets again, and a node ran as many as it was asked for. A piece is now one cell for as many
sources as give 24 MiB, with the cell's own targets only. So it fits in memory, has a `Content-Length`, and is the unit of
retries, of a node's thread and memory limits, and of Parquet's row groups. The first version cut at a million rows,
which would have been gigabytes with long text ids. The gains of these changes were not measured one by one.

A profile of whole-cell reads put 23% of the samples in a radix sort of the requested positions, against 14% in the sweep.
A counting sort replaced it.

## Parquet

One file must come from many nodes, with the same bytes each time. Each piece is therefore a whole Parquet file, and
joining copies row groups and rewrites their offsets. No library on hand joins files through a public interface, so the
footer needs a Thrift codec in any case. A million rows on one thread, best of 15 by thread CPU time, two runs:

| Writer | ns per row | Bytes per row |
|---|---|---|
| Hardwood 1.1.0.Beta3, defaults, to a file | 109 to 120 | 5.55 |
| Hardwood, delta encoding, uncompressed, to a file | 51 to 57 | 4.91 |
| Own page encoder, delta encoding, in memory (chosen; one run) | 32 | 4.91 |
| CSV | 43 to 51 | 19.8 |

The encoder was written on the guess that the library was five times slower. It is less than twice; what still speaks for
it is that the bytes do not change with a beta library's version. Hardwood reads every type back in the tests. pyarrow and
DuckDB read integer and decimal exports, also with 63-bit ids, and agreed with the CSV.

## Skipping cells

`--max-distance` used to decode every cell.

| Option | Outcome |
|---|---|
| Expand from the source's cell over cut edges | Not built: one hub in range leads to every cell's edges, and the rounds are sequential |
| A bound from the stored core distances | Not built: it differs per encoding, and a hub's mirrors make it weak |
| Store each source's smallest distance per cell | Chosen: 8 bytes per cell and source, and one more vector operation in the sweep |

On `transport-23` with 48 cells, a range of 2,000 decodes 1 cell for one source, and 597 of 24,000 for 500 sources. The
same minima order the sources for `--nearest`, which decoded 1,993 of 24,000. A vertex that no source reaches defeats that
bound, so later batches gather only unsettled vertices; the worst case is then about the cost of a table.

Tables have [their own entry](restricted-sweep.md).

## Server-side exports

As a job, an export would hold the workers and need its own catalog states. Its parts are deterministic and renamed when
whole, so the staging directory is already a durable record of progress: any node resumes it, and two that overlap write
the same bytes. Node-local export directories were rejected: a lost node would take finished parts with it, and no
directory could honestly carry the marker.

A staging directory cannot be deleted when a run fails, since it is what the next request resumes, and a lost node could not
delete it anyway. It expires 24 hours after its last write. It is renamed before its files are deleted, so that a
concurrent commit fails instead of publishing a directory that is losing parts.

Scaling, on an idle 32-core AMD EPYC with one disk: `bin/benchmark --scale 22 --seed 304 --sources 64 --nodes N --fault-tolerance 1
--threads-per-node 2 --memory-per-node 3g --repeats 2 --jobs export`, twice per N. The nodes were not pinned to cores.

| Nodes | First export of 268 M rows, M rows/s | Second |
|---|---|---|
| 4 | 92, 90 | 100; the other run reached its limit of 52 s before this export was checked |
| 8 | 132, 151 | 163, 169 |
| 16 | 71, 230 | 254, 262 |

Each doubling gains about 1.6. The rest was not profiled. CSV to one client ranged from 13 to 66 M rows/s in these runs.

## CSV to one client

CSV reached 11 M rows/s at `transport-25` on an idle host, against 88 M for Parquet. A flight recording of a 1.5 GB export
(`transport-24`, 4 sources, 67 M rows, 8 nodes of 4 threads) put the cause in the client, not in the encoder:
all nodes together used 10 CPU-seconds, and `dd` wrote and synced the file in 1.4 s. The client fetched 1 GiB of
pieces at once, each into a new array. It spent 1.1 s in pauses that copied them, and 4 s of system time, which falls
with the memory that it touches.

The CLI's whole run, start-up included, alternately, at a load average of about 20. The window was set through the heap size.

| Window | Buffers | Seconds | System CPU, s |
|---|---|---|---|
| 1 GiB (before) | New | 3.06, 3.09 | 3.9, 4.0 |
| 256 MiB | New | 2.22, 2.20 | 2.4, 2.4 |
| 1 GiB | Reused | 2.28, 2.66 | 3.5, 3.0 |
| 512 MiB | Reused | 2.18, 2.07 | 2.3, 2.4 |
| 256 MiB (chosen) | Reused | 2.15, 1.80 | 2.2, 1.9 |
| 128 MiB | Reused | 2.21, 2.24 | 1.9, 1.8 |

## Text ids in CSV

Ids must come back unchanged, and must not run in a spreadsheet. Quoting does not stop a formula. The usual apostrophe
before every `=`, `+`, `-` and `@` would change real ids such as `-12#0`. Only ids that can hold an expression are escaped,
and `--verbatim-ids` turns it off.

## Transfers since release 0.1.0

`THREADS=1 UPLOAD_COUNT=16 SOURCES=32 bin/compare-transfers`, alternately, at a load average of about 40, in seconds. The versions differ in the HTTP server,
the Parquet encoding and the [executor](scatter-gather.md), which were not timed apart.

| | 68553c8 | 9e5f1b9a |
|---|---|---|
| CSV through the command line | 4.52, 2.29, 2.44, 2.32 | 2.28, 2.39, 2.27, 2.15 |
| Parquet through the command line | 2.23, 2.05, 2.04, 1.90 | 3.34, 2.56, 2.25, 2.93 |
| One HTTP stream | 2.97, 2.88, 2.89, 2.84 | 2.54, 2.31, 2.25, 2.30 |
| 256 MiB of uploads | 0.26, 0.30, 0.34, 0.31 | 0.49, 0.50, 0.47, 0.48 |

Parquet is a third slower, probably by its [dictionary and zstd](export-encodings.md), and uploads are 1.6 times slower. Neither was profiled.
