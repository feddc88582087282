# Parquet, compressed files and copies of uploads

## Problem

Each uploaded chunk was parsed by the node that held it. Parquet needs a footer and row groups that span chunks, the
client alone could decompress, and one lost node lost the load's input.

## One way to read a file

A worker now reads any byte range of any file, from its own store or from any copy, with a checksum per 64 KiB. Formats,
cuts at line starts and fail-over all use that, so a client cuts anywhere and knows no format. Teaching each client to
cut at row groups and to decompress was rejected without a trial.

gzip and zstd can only be read from the start. One worker per file decodes, and deals blocks of 2 MiB to all workers'
upload stores. That takes 2.2 s (gzip) and 1.5 s (zstd) of one thread for 656 MB of text, and is the largest gap left.
The first version sent a block as one record. The exchange keeps a record until the next one to the same worker, and
then waits for credit, so the sender held a block per worker and stalled on each; it now sends 64 KiB records. The gain
could not be separated from the host's noise.

Both first decoders read some truncated files as complete, and tests that cut a file of one member at every byte missed it:

| Decoder | Silently accepted | Replaced by |
|---|---|---|
| The JDK's `GZIPInputStream` | A cut inside the header of a later member, and trailing garbage | Commons Compress |
| zstd-jni's input stream | A cut in a later frame (seen one byte into the second) | A loop over the library's `ZstdDecompressCtx`, which reports each frame's end |

The zstd fault was unknown until a test cut a file of two members at every byte. The new decoders are no slower: 158 MB of text took
0.75 s against 0.78 (gzip) and 0.57 s against 0.64 (zstd), best of three on a busy host.
Zero padding after a gzip member, which `gzip` itself ignores, is refused too, since a crash can leave zeros
in place of data. A cut exactly between two members cannot be detected.

## Declared vertices

The vertex count of a `p` line or a size line was ignored, so isolated vertices were missing from the counts of vertices and
components, and were refused as sources. They are now registered in the vertex dictionary after the edges, each worker
sending a slice of the range. Adding self-loops in the reader was rejected without a trial: they would count as edges and need
edge ids. The count is checked against the memory budget first, because one short line can declare any number.

## Parquet

One row group of 33 M rows exceeded a node of 1.5 GB. Groups are now cut into slices of 4 M rows, each of which decodes
the rows before it again: that file reached the numbering of vertices after 40 CPU-seconds, against 14 with groups of
1 M rows. Shares that are still uneven are evened out after parsing.

Flipping single bits of small files found two faults of hardwood 1.1.0.Beta3 within 400 trials:

- A page that exceeds its column chunk makes it loop forever.
- A snappy page that is longer than its header says makes native code overwrite the heap, and the JVM aborts. A retried
  load would have ended one node after another.

`ParquetInput` therefore walks the page headers first, and serves only checked bytes. The guess that the library reads
the offset index only for filters was wrong, so that is checked too.

A double becomes its shortest decimal by scaling, rounding and dividing back, which is exact up to 15 digits. Longer
ones go through `BigDecimal`, until one of 17 digits has settled that the snapshot stores doubles.

## Load times

Transport graphs of a new seed on 8 nodes of 2 threads. The 32-core host was shared, at a load average of 107 to 280, so
wall times are upper bounds; the nodes' CPU time is steadier. One run each, in the order of the table, so the first
CLI run also warmed the nodes. Each snapshot's forest had the same weight. The CLI uploads one copy, HTTP three.

| Input | MB | CLI, s | CPU, s | HTTP, s | CPU, s | Of that, input: s | CPU, s | Scale 14: CLI, s | HTTP, s |
|---|---|---|---|---|---|---|---|---|---|
| CSV, scale 23 | 656 | 22.5 | 130 | 10.8 | 78 | 2.2 | 14 | 3.8 | 0.28 |
| Parquet (pyarrow) | 337 | 19.3 | 91 | 11.2 | 75 | 2.4 | 13 | 3.9 | 0.38 |
| CSV, gzip | 281 | 28.7 | 102 | 18.8 | 83 | 8.6 | 17 | 3.3 | 0.33 |
| CSV, zstd | 269 | 24.9 | 89 | 18.2 | 81 | 6.9 | 14 | 4.7 | 0.35 |
| DIMACS | 722 | 16.6 | 82 | 10.4 | 78 | 2.3 | 15 | 4.5 | 0.34 |
| CSV, text ids | 921 | 17.2 | 117 | 14.7 | 116 | 4.2 | 40 | 4.2 | 0.34 |
| Parquet, text ids | 414 | 16.4 | 125 | 16.2 | 108 | 4.1 | 36 | 3.5 | 0.38 |

Parquet is level with text, not ahead of it: partitioning takes four fifths of either load.

## Copies

Uploading the CSV cost the nodes 9.8 CPU-seconds with three copies and 3.2 with one. So three is the default, for
clients without a retry, and the CLI asks for one until it has lost its input once.

With one of 8 nodes killed every 4 s, loads of scale 18 took 1.5 to 9 s over HTTP (six) and 10 and 15 s through the CLI
(two). No upload with three copies was lost. Then, at a load average near 400, the restarted nodes fell behind the kills,
the voters lost their quorum twice, and two loads took 146 and 151 s, until the kills stopped. A load is still one step,
so it needs a period without a fault.
