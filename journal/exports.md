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

A table still sweeps whole cells: two thirds of its samples are in the sweep. Sweeping only the targets' ancestors would
be far cheaper, but could not verify the stored checksum, so it was not tried. On an idle host at `transport-25` the table
took 3.6 s, after a first depot run of 4.2 s (one run).

## Server-side exports

As a job, an export would hold the workers and need its own catalog states. Its parts are deterministic and renamed when
whole, so the staging directory is already a durable record of progress: any node resumes it, and two that overlap write
the same bytes. Node-local export directories were rejected: a lost node would take finished parts with it, and no
directory could honestly carry the marker.

## Text ids in CSV

Ids must come back unchanged, and must not run in a spreadsheet. Quoting does not stop a formula. The usual apostrophe
before every `=`, `+`, `-` and `@` would change real ids such as `-12#0`. Only ids that can hold an expression are escaped,
and `--verbatim-ids` turns it off.
