# Reading the values of a row

## Problem

Exports of pgRouting, GMNS, osmnx, pandas, R, Hive and spreadsheets loaded without an error and gave wrong distances. In
each case a value had two readings, and the loader took one. The rule now is to refuse and to name the option that
decides, while a file that was read correctly loads as before. The two goals conflict wherever a rule looks at one value
only, so most rules use evidence from the whole load. The tables are `NullMarkers`, `IdSpellings`,
`DirectionReader.SPELLINGS` and `NotationValidator.THOUSANDS_RULES`. Options marked "not built" were rejected by argument.

## 1.250

| Option | Outcome |
|---|---|
| A note | The released behavior: a wrong answer with exit code 0 |
| Refuse from the first 256 KiB | Not built: it misses a first `1.250` later on, and refuses a file whose first `0.5` comes later |
| Refuse every file whose fractions all have three digits | Not built: it refuses most output of `%.3f` with weights from 1 to 999 |
| Record each chunk's notations, and decide for all files with one kind of separator | Chosen |

Semicolons alone are evidence of a locale with a decimal comma. With tabs, the evidence is `1.250` beside `400`: a fixed
format would print `400.000`, and a shortest format `1.25`.

## Two spellings of an id

| Option | Outcome |
|---|---|
| Always normalize | Not built: a file that is all NFD would export other ids than it was given, and `2.0` may be a section number beside `2` |
| Refuse every id that is not normal | Not built: it refuses files with one consistent spelling |
| Refuse only if two spellings occur, and offer `--normalize-ids` | Chosen |

The check runs on the distinct names, after `NameDictionary` has partitioned them, so its cost follows the vertices and not
the rows. A byte test rejects most names without decoding. The others go to the owner of their normal form, in one
superstep. Leading zeros and letter case are not spellings: the released manual promises that `007` and `7` are two vertices.

## Null markers

The released pattern ignored letter case, which is harmless for a note. As a refusal it would have rejected `NAN` (Nadi
airport), `Nan` (a town) and `#general`. These stay ids. For R's unquoted `NA`, one needless pair of quotes was considered
as the evidence, but it misses a file in which every id has a comma. The rule is that all other text ids are quoted.

## Signed ids

A chunk stored a name as a negative number, the complement of its offset. A separate bitmap would have cost a write in
the loop for plain rows. Names now take the lowest 2^31 values instead, and the integers in that range are kept as names
until the id type is known.

## Directions

GMNS, OpenStreetMap and AequilibraE agree on 1, 0 and -1, so these need no convention. Others do not: `T` is true in R and
"to", that is backward, in Geofabrik's shapefiles; `N` is no or closed; 2 is osm2pgrouting's "no". One option,
`--direction-values`, decides all of these instead of a reader per tool. The first table accepted `f` (false) and `b`
(both) in any column, which would have made every row two-way in a column of `f` for forward and `b` for backward.

osmnx writes both arcs of a two-way street. Its columns identify it only until the user selects some of them, and the
opposite rows only until the user removes one, so either is enough to ask. Opposite rows are found without moving any:
the sum of `hash(u, v) - hash(v, u)` over the two-way rows is zero if each has one.

## Arrow metadata

The unit of a duration is only in the `ARROW:schema` entry, a FlatBuffers message. pandas' JSON entry has it too, but
Polars and pyarrow do not write that entry, so the loader uses `arrow-format`, which is only the generated accessors.
Spark's intervals have the same problem, with another entry. Their test file was written with pyarrow, after Spark's
source, and not by Spark.
