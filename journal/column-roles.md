# Which column has which role

## Problem

Exports of pgRouting, GMNS, R and spreadsheets loaded without an error and gave wrong distances. A cargo's `weight` beside
`miles` won because it had the role's own name. `reverse_cost` and `directed` were ignored. R's row names moved every column
by one. A depot table `id,lat,lon` ran from the vertices 1 and 2. Of 23 published TNTP networks, 21 were refused.

## One table of names, and no tie-break

| Option | Outcome |
|---|---|
| A reader per tool | Not built: users rename and drop columns, so the tool cannot be told from the file |
| Rank the names of a role | The released rule, and the cause of the cargo's weight |
| Refuse two matches, and name the option | Chosen. Some files that loaded correctly now need `--columns` |

Two exceptions remain, because real exports always have both columns: osm2pgrouting's `one_way` yields to its `oneway`, and GMNS's
`dir_flag` to `directed`. The first pair also normalizes to one name, so an exact spelling in `--columns` now decides.

A reverse weight is paired by replacing a marker (`reverse`, `ba`, `tf`) in its name and comparing the result with the chosen weight.
That works for names that the table does not have, such as `impedance_rev`. The first design refused every unpaired reverse column,
which would have refused AequilibraE's `distance` because of `travel_time_ba`. Such a column is now ignored if a direction column
says which rows are one-way and its own forward column is in the table.

## The report

Structured fields in the snapshot would have needed a change in the stored load result and in three clients. One note reaches
the CLI, HTTP and Python as they are. Its cost is one line of output for every load of a table.

## Parts without a header

Each worker inspects its own files, and a compressed file only as a stream, so a part cannot wait for its predecessor.

| Option | Outcome |
|---|---|
| Keep every head and resolve after a gather | Not built: 256 KiB for each part |
| Every worker reads the first file's head | Not built: all workers would read from one node |
| One worker detects the first file and shares its layout | Chosen: two reductions, and only for loads of several files |

A part may really continue another file than the first. After parsing, a part without a header is therefore refused if any part
of the same separator and field count has its roles in another order.

Weight columns must have one name. The first rule kept `cost` and `weight` apart, and so refused a load of Spark and Arrow parts
in an existing system test. Neither name states a quantity or a unit, so they now count as one.

## Row names

A header with one name fewer than the rows has fields means row names, or a separator at the end of each row. Row names are
unique, so one repeated first value in 100 rows settles it. So does a reading that leaves a required column empty or makes the
weight text. Quoted row numbers beside unquoted values are R's default. The rest is refused. Unquoted row numbers cannot be accepted:
`1,2,0,5` below `from,to,weight` is also a decimal comma.

## Lists

Lists share the decoding, the refusals, the records, the row names and the Parquet reader with edge lists. Only the search for the
header is their own: the one for edge lists counts numbers in a row, and a list of text ids has none.

## TNTP

The format needed no parser, only a separator that drops `;` and `~` comments. The headers of the 23 networks differ in leading
tabs, in names with spaces, and in one missing name. All 23 now load with their declared link count. The rule that paths must not
pass through zones could be met by splitting each zone into two vertices, but a zone would then have two ids; the load refuses instead.

## Comparing with the released readers

A generator wrote 10,000 edge lists and 10,000 lists with random titles, quoting, separators and trailing separators, and gave each to
both versions. The unit tests had passed, yet the first run found 80 lists that had been right and were now wrong without an
error. Most had a quoted title, which looked like R's header of one name; row names in a list must now be numbers. After the
fixes no result changed silently. Of 8,145 edge lists that the release accepted, 53 now ask for `row_names`, and 2 of 7,428 lists are refused
for the same ambiguity.
