# The loader guessed where a file had two readings

**Found by** the trial of the input rules ([input-trial.md](../input-trial.md)), which left these readings as they were, and by the independent tester of input formats.
Each gave another graph with exit code 0, at most with a note.

| Input | Cause | Fix |
|---|---|---|
| pandas' header `0,1,2` became an edge | Only a note | Refused until `--columns` decides. A comment above it, or no row below it, shows that it is a row |
| Edge ids became row numbers | No id was recognized beside named columns; one text value dropped the column; a `RangeIndex` of another length was ignored | Recognized with every option. Text among mostly numbers is a bad row, and such an index is refused |
| A `Total` row above 256 KiB became an edge | The check read only the head | `TotalRowValidator` sums the ids over all chunks, if a last row has the label |
| `1.250` beside `400` between commas or spaces | The rule covered three separators | It covers all |
| METIS with three fields per line | The check needed two field counts | It also tests the header's counts and the symmetry of the lists |
| `.pig_header` was ignored | Hidden names are no parts | It is the first part. Parts named without it are refused |
| osm2po's 1000000 beside 1.5 became an arc | The rule needed a weight below 1 | Any weight below half of it counts |
| `Einbahn`, `b_cost` were ignored | Only listed names counted | `UnknownColumns` looks at the values |
| Dated partitions named one by one were joined | Only directories were checked | The rule applies to all files of a load, and to those that a dataset's scan yields |
| `to from travel time` was skipped as a title | A header needed the rows' field count | `SkippedHeaders` refuses default roles that a skipped line contradicts |

A column of yes and no cannot be told from a direction by its values. The list of names is therefore inverted: it holds the names that are known not to be
directions, such as `toll`, so that a missing name costs a refusal and no longer a wrong graph.

**Tests.** `AmbiguousInputTest`, `WeightInputTest`, `ParquetInputTest`, `DirectionInputTest`, `test_incomplete_input.py` and `test_exact_input.py`.
Tests that asserted the old readings now assert the refusals.

**Cost.** Some files that loaded correctly need an option: those that start with the edge `0,1,2`, and directed ones with a flag of an unknown name.
A Parquet load reads the first chunk of each narrow unused column.

**Left.** See [loader-remainders.md](loader-remainders.md).
