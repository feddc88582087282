# One contract for every kind of table

**Problem.** Twelve bugs had one cause. Seven readers each chose their own checks, so a rule of `docs/input.md` held for edges and for some other tables.

**Decision.**

- `TableKind` has the roles, labels and remedies of a table, and travels to the parsers in `FileLayout`.
- All text goes through `ChunkParser`. Lists and points lost their own row parsers.
- `TableValidator` is the one final check. It sees a `ParsedTable`, whose one search is collective for a load (`ParsedInput`) and local for lists, pairs, points and dry runs (`LocalTable`).
- `NamedColumnResolver` replaces the resolvers of pairs and points. Lists keep theirs for the single column and the row index, and edges and changes keep `RoleSelection` for the names of the base.

**Options that lost.**

| Option | Why not |
|---|---|
| A guard in each reader | It is how the readers drifted apart |
| Read an inbound `origin,destination` in the direction of travel | A table whose origins are the depots would silently get other flows than in 0.3.0 |
| Prefer `lon,lat` to `x,y`, and `demand` to `weight` | Either can be the wrong one, and edges refuse `weight` beside `miles` |
| `--skip-lines FILE=N` | A new syntax in three interfaces, for a case that a header settles |
| Apply `--skip-lines` to `--vertices` always | It would break every load of 0.3.0 that skips a title above its edges |

**Measured** against 0.3.0, alternately on four pinned cores of a shared host.

| Work | 0.3.0 | Now |
|---|---|---|
| Parsing a row of integer ids, eight runs | 63 to 69 ns | 61 to 72 ns |
| Parsing a row of text ids, four runs | 136 to 151 ns | 132 to 147 ns |
| `flows` of 2 million demands, four runs | 1.0 to 1.6 s | 0.9 to 1.3 s |
| `export` with a list of a million rows, four runs | 2.2 to 2.8 s | 1.2 to 1.4 s |
| `snap` of 200,000 points, six runs | 2.0 to 2.5 s | 1.9 to 2.5 s |

`snap` was a quarter slower while all its rows went through `RecordParser`. The change was expected to delete code, but the product grew by about 2,000 lines, for the new checks and the copying of Parquet.

**Limits.** A column is taken for a rival only by its name and its first value. A commented header whose names are all unknown is prose, as for edges.
