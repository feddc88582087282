# Exports that other tools read correctly

## Parquet

The exports were valid Parquet, and pyarrow, DuckDB, Polars and Spark read them. But fastparquet and R's nanoparquet decode
`DELTA_BINARY_PACKED` wrongly when differences are wide, and report nothing. On a test file of 300,000 rows, nanoparquet 0.4.3 summed
a column of positive ids to -1.5e24. Only the plain and the dictionary encoding are safe.

Half a million rows (4 sources, 131,072 shuffled 26-bit ids, distances with locality), thread CPU time on a busy host:

| Encoding | Bytes per row | ns per row |
|---|---|---|
| Delta, uncompressed (before; three runs, best of 25 each) | 5.28 | 35, 36, 31 |
| Plain (the compression alone, one run each): none | 24.0 | 4 |
| Plain: snappy | 9.71 | 59 |
| Plain: zstd at level 1; -1; -5 | 5.59; 6.01; 8.47 | 109; 70; 59 |
| **A dictionary for ids, plain distances, zstd at level -1** (the whole writer, alternating with the first row) | **5.24** | **73, 76, 100** |

The first guess was that plain values with zstd would be enough, since they need no change in the writer's interface. They are
nearly as small, but the compression alone costs as much as the whole chosen writer. The dictionary needs no hash table, because the encoder of a piece
already knows each vertex by its index in the cell, and passes that as a key.

So files keep their size and take a node about twice as long to encode. Without compression the estimate is 12 bytes per row. That would be quicker on
one host, but a large export is limited by the one client's link and disk, while every node encodes.

The delta encoder is deleted rather than kept as an option: it now gains no space. pyarrow, DuckDB, Polars and fastparquet read exports
in the tests. All four and nanoparquet also read a column whose first page is all nulls, and so precedes the dictionary's first use.

## CSV

An apostrophe before a formula made `@hub` and `'@hub` print alike. The rule now skips leading apostrophes before it looks for a formula, which
makes it injective; a test enumerates all short strings. The price is that `'@hub`, harmless by itself, gets a second apostrophe. No
scheme that changes only formulas can avoid a collision, because the escaped form is itself a possible id.

Three ways to tell the user were considered. A header on each piece would miss the server-side export. A property of the snapshot would miss
released snapshots. The plan of an export already asks each cell's holder for the size of its text ids, so that call also returns an example of each kind of
id that is escaped, or that readers turn into a number or a null.
