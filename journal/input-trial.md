# Checking the input rules from outside

## Problem

The rules for columns, values and incomplete input were written and tested against a few small cases. They had to hold for other
files of the same kinds, and must not refuse files that the release read correctly. This check used the product
as a new user would, through the command line, HTTP and Python, on a cluster of three processes beside one node of the release.

## Method

About 900 edge tables and 70 lists went to both versions. Where a table loaded, its distances from three sources were compared with
a separate Dijkstra in exact fractions. Where it had edge ids, so were the arcs of two paths, and the tree with Kruskal's. pandas, pyarrow,
fastparquet, Polars, DuckDB, NetworkX and R with nanoparquet wrote files. The tables of osm2pgrouting, osm2po, GMNS, AequilibraE, osmnx, Gephi and TNTP were
written from their column lists, not by those tools. Another 205 variants of two tables and two lists changed one thing each, as
spreadsheets and editors do. `--if-absent` on a snapshot of the release was not checked.

| Requirement | Outcome before the fixes |
|---|---|
| `reverse_weight` and `direction` under their usual names, in text and Parquet | Findings 1 to 4 and 12 |
| Both arcs share an edge id; paths show the direction of travel; the tree counts a row once | Held |
| `--undirected` and osmnx tables are refused until the user decides; a reverse cost pairs only with its own cost | Held |
| Two columns for one role are refused; each load reports all columns | Held; finding 5 |
| R's row names | Findings 6 and 13 |
| Lists: own keys, Parquet, line breaks, exponents | Held; findings 7 and 14 |
| Parts agree in columns and units | Finding 8 |
| Null markers, id spellings, rounded ids, negative ids in every command | Findings 9 and 10 |
| `1.250`, durations, the index of pandas | Held, with the limits below |
| Truncated pipes and compressed files, `--expected-edge-count`, Spark, Iceberg, dated partitions, sidecar files | Held |
| `--if-absent` with other content, options, direction or user; a load's idempotency key with a new upload | Held |
| Parquet exports of four id and weight types, read by pyarrow, fastparquet, Polars, DuckDB and nanoparquet | Held |
| Repeated sources and targets in a distance table, `--max-distance`, output extensions, ids in CSV | Held; finding 11 |
| Python's frames, categories, intervals, datasets, graphs, messages and `prune` | Held |
| Refusals name the format or the option: GraphML, METIS, tar, URLs, DIMACS with `--columns`, 1.9 million targets | Held; findings 15 and 16 |
| Five public graphs give their reference distances and forests | Held |

## Findings

Findings 1 to 11 were wrong answers with exit code 0.

| | Finding | Fix |
|---|---|---|
| 1 | `reverse_distance`, `reverse_duration` and `backward_seconds` were ignored: the pattern `reversed?` consumed the next word's first letter | Each marker is tried by itself |
| 2 | `cost_bw`, `time_opposite`, `reverse_cost_car` and their like were ignored | More markers; the others are refused |
| 3 | `car_oneway`, `dir_code`, Gephi's mixed `Type`, and directories `oneway=true` were ignored | Refused until the user decides |
| 4 | osm2po's reverse cost of 1000000 was an arc | Refused beside a weight below 1, since osm2po counts hours |
| 5 | A cargo's `weight` won beside `road_miles` | More names of distances |
| 6 | Between spaces, R's `""` and `na = ""` left no last field, so the row names shifted the columns | An empty quoted field counts; the other form is refused |
| 7 | A spreadsheet's `Total` row became a depot or a vertex | Refused if its ids are the sums of their columns |
| 8 | A header in a file of its own was ignored unless that file came first | Refused if its order differs |
| 9 | `1,23457E+11` merged ids as text, and `1.23457E+011` as integers | Refused as rounded |
| 10 | A row that started with `#NV`, the German `#N/A`, was a comment | It is a row |
| 11 | The CSV export left `-A1`, which a spreadsheet evaluates | Escaped |
| 12 | A `direction` of bearings or of up and down was refused, and so were osm2pgrouting's 2, 3 and `REVERSIBLE` with the weight `length_m` | Ignored; accepted |
| 13 | Rows that end with a separator were taken for rows with names: one file was misread, and after a first fix 16 of 500 generated files were refused | The shifted reading must be possible, which leaves 2 of those 16 |
| 14 | The list `id,name` of codes such as `NLRTM` was refused | Accepted: a code is no vertex by chance |
| 15 | An empty, negative or fractional edge id named no remedy | The error names `edge_id=-` |
| 16 | `weight=length` missed TNTP's `Length (ft)` | The unit is dropped |

## Wrong guesses

- The first fix of 13 took unequal quotes on the shifted source and target as proof that there are no row names. R then wrote
  exactly that file, from a frame with one character column, and it was misread. The case is refused.
- The first search for a total row looked only at 100 rows, and only at the source. A generated path whose last road was named
  `Total` was refused, because 1 + 2 is 3. Both endpoints must now be sums.

## Left as it is

Most of these were [fixed later](bugs/loader-guesses.md).

| Input | Reading | Reason |
|---|---|---|
| Dated partitions named one by one, by a shell pattern too, or as a `pyarrow.dataset` | Their union | Naming them is how a user asks for it |
| `1.250` between commas or spaces; between tabs or bars if no weight lacks a point | 1.25 | It cannot be told from the output of `%.3f` |
| A named `RangeIndex` in a dataset of several files, or in partitions | Edges are numbered by row | Its length is not the row count, and pandas drops it too |
| Names in no table: `Einbahn`, `b_cost`, `transit_days` beside `weight` | Ignored, and listed in the report | Each further name refuses some files that load correctly |
| Pig's hidden `.pig_header`; a METIS file with three fields on every line; a total row in an edge list above 256 KiB | Source, target, weight | Rare, and the rows themselves are valid |
| R's row names without quotes | Refused, with `row_names` | An unnamed last column looks the same |
| A Polars `LazyFrame`, or a frame with an `Int128` column | Refused | pyarrow cannot import them |

A search for repeated and unused code in the readers found one duplicate, the layout of an empty file.
