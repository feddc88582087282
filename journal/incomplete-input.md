# Refusing truncated and stale input

## Problem

Several inputs loaded with exit code 0 and gave the distances of a graph that nobody had exported: a pipe whose writer
failed, a Spark write that had lost a part, the data files of an Iceberg table with their superseded rows, and one whole
graph per `dt=` directory. `load --if-absent` returned any snapshot of the name, so a corrected file exported the old
answer. The Java and Python clients each had their own directory listing, and only Delta Lake's root was recognized.

## Where the directory rules live

The options were weighed by reading; none was timed.

| Option | Outcome |
|---|---|
| The same rules in Java and in Python | Rejected: two lists of formats and messages drift apart |
| Clients send their listing to a node | Rejected: a table is recognized by its ancestors' entries, so a client would either send its home directory's names or know the markers, which are the rules |
| One JSON table, with a small interpreter in each language | Chosen. The Python package links to the Java resource, and one test runs every case through the command line, Python and an import directory |

The first plan checked only directories. A shell expands `edges/*.parquet` into the same files, so two or more named files
get the checks for table formats and commit markers too, with an option. One named file always loads.

Partitions are refused only where the key or the value looks like a date or a version: `region=eu` beside `region=us` was
read correctly before. Likewise a missing `_SUCCESS` counts only where a name shows that its writer leaves one (a UUID in the
part's name, `part-r-`, or Hadoop's `.crc` file), since people also call their own files `part-00000`.

The newline rule is on the nodes, which know the compression signatures; a client only marks a file as piped. It misses
a cut exactly at the end of a row, which is one in about 20 cuts with rows of 20 bytes. Reading xz and bzip2 directly, and
`--expected-edge-count`, close that gap.

## The fingerprint

| Option | Outcome |
|---|---|
| Names, sizes and modification times | Rejected: a nightly script that fetches its file again would fail, and `cp -p` of a corrected file of equal size would pass |
| A digest that the client sends with the load | Rejected: loads over plain HTTP and imports would have none |
| The chunks' CRC-32C, combined | Rejected: 32 bits, and Python's standard library lacks it |
| One SHA-256 over each file | Rejected: sequential, at the speed of one core |
| The sum of one SHA-256 per MiB, with the block's position | Chosen. Workers hash the blocks that their node stores, and one reduction adds them, however the upload was cut |

A repeated load uploads nothing: the client hashes its files, and one node compares. For an import, that node reads the
files. The options are compared as the fields of the request, so a new option counts without further code.

## Long zstd windows

`zstd --long=31` on a pipe declares a window of 2 GiB whatever the size of the text, and the decoder's default limit is 128 MiB.
Refusing by the declared window would refuse small files, and accepting every window would let one file take 2 GiB outside the
heap. The decoder touches only as much of the window as it has produced, so it reopens the file with the largest window and
stops when the text exceeds the worker's budget. The xz library allocates its whole dictionary, so there the declared size counts.
