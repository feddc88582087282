# One input contract instead of guesses

## The problem

Every misread file had got a guard of its own: for totals, for unknown columns that might be directions, for comments that might be headers. The input code grew from
10,700 to 16,066 lines. One fresh trial still found seven kinds of ordinary file that loaded as another graph, one of them with 1 of its 60 edges, and 41 of 186 small
files that the previous release had loaded were refused. On 22 published files, the guard for unknown columns raised three false alarms and no true one.

The guards could not converge, because a valid file can have the bytes of a mistaken one. Each guard moved the error to another file, and those that sampled 100 rows made the result depend on the rows' order.

## Options

| Option | Verdict |
|---|---|
| More guards | See above |
| No detection: a separator, a header and roles for every load, as in Arrow and Neo4j | It breaks every script, and ordinary files need options |
| A contract: only options, names and fields with a role decide, and no possible row is skipped | Chosen. [The manual](../docs/input.md) has it |

The price is that `Einbahn`, `b_cost`, an order told in prose and an unlabelled inner total load as written. The reported schema and `--dry-run` show that.
From now on, an input bug is a violation of the contract. `InputContractTest` draws tables, and checks that shuffled rows and other unused values change nothing, and that no row is lost.

## Decisions

- **One resolver.** Four column resolvers became `ColumnResolver` with a `TableKind`, and lists use the same `TableDetector`. A new table is a new `TableKind`; a new role needs a `ColumnRole`, its names, and a column in `ParsedChunk`.
- **A missing value counts as text** in an id column, and as a compass point in `direction`. "The first value that is not missing" would again depend on how many rows are sampled.
- **SUMO** has `18` beside `17#1`, which the rule for mixed id columns refuses. Its header is therefore known by name. Deciding after the whole column was rejected: one typing error would silently renumber all edges.
- **A decimal comma beyond the first 256 KiB** was an error only in some row orders. The files are now parsed a second time in that case.
- **R's row names** are still recognized from 100 rows. The first row alone cannot tell them from one row with a stray separator, and would shift all columns.
- **`--skip-lines` applies to every text file,** as Arrow's `skip_rows` does, and a note names the first line that it skipped in each.
- **Only a base that commit fe5e171 derived needs `--columns` for all names.** Demanding it of loads of 0.1.0 too stopped the released test that updates one by `edge_id,weight`.
- **A dry run is answered by a node,** so Python and HTTP get the same parser. Uploading a head would store chunks, and a Parquet file needs its footer and first pages instead.
  So the node names the byte range that it lacks, and the client repeats the request with it. Clients know no format. Pages beyond 10 MiB, as fastparquet writes them, give columns without edges.
- **Malformed UTF-16.** A decoder that reports the error loses the text before it, and with it the line. It substitutes a noncharacter instead, which the copy loop refuses.
- **Parquet annotations.** The library drops an invalid one and only warns. The footer's own schema now tells a dropped annotation from none.

## Wrong guesses

- A header was first searched in any record with both endpoint names. That skipped the row `start,end,NA`, and in a removal list everything above `1 # Boise, ID`.
- Names were matched in a line that had not been split, so `,nearest_node` was one column.
- The plan expected 3,000 fewer lines. The guards were an estimated 2,000, but the rules that replace them, the strict readers and the dry run (about 350) took most of that back, and five packages need more imports.
  The input code then had about 15,150 lines. Most of it parses values, Parquet and compression, which no contract removes.

## A second trial

500 generated tables, 125 written by hand or by pandas, Polars, Arrow and DuckDB, 84 changes and 40 lists ran on this code and on commit 13cda3d7, against their known edges. Three kinds of fault remained.

- **A comment mark in an ignored first column.** The seeded test never drew such a column, because a label there marks a total. With text ids, the row was skipped if its field count differed from the header's,
  as after a separator at its end. A part in which every row had the mark was skipped whole, and a quoted line break cut the record. Now the whole record is matched against the roles.
  Only `# a, b, c` among text ids without a number stays ambiguous, and is refused.
- **A header whose first name is `#`** was found only by the rules for comments, after all others. Below the title `Depots,` the list `#,vertex` gave its row numbers as depots, and `#,u,v,km,2026` was refused.
  It is now an ordinary header, unless the first row has fewer fields.
- **The dry run** accepted parts with different units, lost partition keys, a cut last row and a title that became a row, and printed the id 2 as `2.0`. It now calls the load's checks for these.
  The others are collective calls on a job's workers, and the manual lists them.

Lists skipped `# 1,2`, and a part whose edge ids were all like `#1` was read as empty. Both are refused, since a row that is commented out has the same bytes.
A title such as `Distances from A to B` is still taken for the header if the next line has as many words, but the error names `--skip-lines`, as does that of a row of units.

## Speed

Processor time in ms of the input phase of a load, on one worker: the best of five in one JVM, in three alternating JVMs each. The 32-core host was overloaded, so differences below 20% mean little.

| File | Commit 13cda3d7 | Contract |
|---|---|---|
| Three integers, 6 million rows | 1560, 1440, 1280 | 1130, 1260, 1200 |
| Seven columns, 3 million rows | 2090, 2470, 2090 | 1970, 1580, 1680 |
| Text ids | 4560, 3560, 4160 | 3170, 3450, 4530 |
| A text `id` and a compass `direction` | 1160, 1100, 1130 | 1180, 1130, 990 |
| Parquet, three integers | 2060, 1750, 2310 | 1910, 1860, 2310 |
| Parquet, a text `id` and a compass `direction` | 1080, 830, 930 | 1230, 1360, 1340 |

The last was slower, because both ignored columns were read value by value. Now a batch is accepted by its small dictionary, and an id column is not read if its statistics
start with letters. Wrong statistics could only omit a refusal, as the column is ignored. Thread time in ms of `ParquetReader` alone, for 3 million rows with a compass `direction`;
the best of eight in each of three alternating JVMs, on the same overloaded host:

| `id` | Commit 13cda3d7 | Statistics and dictionaries |
|---|---|---|
| `e17` | 209, 264, 286 | 270, 328, 215 |
| `link-17` | 198, 225, 225 | 218, 238, 213 |
| 33 random hexadecimal digits | 216, 232, 243 | 609, 666, 582 |

Ids that may start with a digit must still be decompressed, 100 MB here. `--columns edge_id=-` avoids that.

## The final check

All 58 hand-written cases give their value or an accepted refusal, and the five public graphs give their reference distances and forests. Of 96 ways to save three small files, 67 load the same graph, and 29 are refused with their cause.
One misread was found by hand: the full-width id `２` beside `2` made all ids text, and became a second vertex. It now counts as a reformatted integer. Making it a spelling for `--normalize-ids` was rejected, because stored snapshots record that their ids are normal.

A node's processor time in ms for an import that fails on `--expected-edge-count` after it has parsed everything; one worker, the best of three in each of three alternating JVMs, on two cores of a shared host:

| File | Commit 13cda3d7 | Commit b633e61b |
|---|---|---|
| Three integers, 6 million rows | 1120, 1100, 1020 | 840, 870, 1120 |
| Seven columns, 3 million rows | 1850, 1860, 1510 | 1230, 1280, 1550 |
| Text ids | 1150, 1150, 1180 | 1170, 1180, 1270 |
| A text `id` and a compass `direction` | 960, 950, 970 | 1220, 1240, 1360 |
| The same, as a JVM's only file (best of four) | 1210, 1330, 1080 | 1220, 1220, 1340 |
| Parquet, three integers | 980, 1110, 1140 | 910, 870, 950 |
| Parquet, a text `id` and a compass `direction` | 710, 750, 920 | 820, 610, 770 |

The release did not check the values of the two ignored columns. A hash table in place of the list of accepted compass points gave 1210, 1260 and 1190 as the only file, which is within the noise, and was dropped.

**The aim of 1,500 fewer lines was missed.** The packages that succeed `tables.edges` and `ingest.input` have 17,442 lines, against 16,066. Whole classes for attributes and coordinates are 655 of them, for pairs 453, for object storage and shards 296, and for the dry run 420.
A reading of nearly all of it found about 60 lines to share, and one method without a caller. The guards beyond the contract are those for osmnx's mirrored rows, osm2po's weight 1000000 and currency symbols, an estimated 200 lines.
They stay, since they depend only on names and on fields with a role, and without them an ordinary file loads as another graph.
