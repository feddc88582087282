# What the loader still guessed

**Found by** the developers who fixed [the first guesses](loader-guesses.md), and by the independent tester of the input.

| Input | Cause | Fix |
|---|---|---|
| A `Total` row in an update above 256 KiB, with decimal weights, or in a removal | Change files had their own check, on the head and on integers | `TotalRowValidator` covers them. The ids 1, 2, 3 also end with their sum, so the label must precede the id, or the weights must sum too |
| An export whose last row has the vertex `Total` was refused | Two labels counted as two sums | In an export, one id must be a sum |
| A list's row of units became the id `-` | Lists had no rule for null markers | Refused unless quoted |
| pandas' header `0` became a removed edge | A list's first number was always an id | Refused unless the ids ascend |
| A reverse cost with an unrelated name was ignored | It had to mark a missing arc and to resemble the weight | Either suffices, unless the name says something else |
| A `Total` row that counts the rows became an edge | Only sums were known | The count is one too |
| `edges_DATE1.csv` beside `edges_DATE2.csv.gz` loaded as their union | The extension was part of the compared name | It no longer is |
| Plain numbers updated a reverse weight of durations | The check read only the weight's name | It reads either |
| An added DIMACS file's declared vertices were dropped | Only loads read the declaration | Derivations do too, within the memory of added edges |
| In Python, a sorted Arrow table gave the ids of its `RangeIndex` to other rows | Arrow keeps the metadata of pandas | The client adds a placeholder column, which is refused if it gets a role, also in an unsorted table |
| Rows above a header were skipped as titles | A known header ended the search | Refused |

**Tests.** `AmbiguousInputTest`, `AmbiguousListLineTest`, `ChangeSchemaTest`, `test_refuses_range_index_of_arrow_table` and `test_incomplete_input.py`.

**Cost.** An unsorted list of removals that does start with the id 0 needs a header. The rule for reverse costs was [narrowed](ordinary-files-refused.md) later.

**Left,** each with an expected failure. In all four, an ordinary file has the same form, so the only sound rule would refuse that too.

- An id column of mostly text is ignored. `18` beside `17#1` is a name in SUMO's tables and an edge id in others, with the same bytes. Taking a column with any number for the ids was tried; its text is then an error, in both (`givesNoEdgeTheIdOfAnotherRowOfATextColumn`).
- A reverse cost with an unrelated name, other values and no missing arc looks like a speed or a price. Refusing any column that is mostly within a factor of 2 of the weight was tried, and refused `fare` beside `km` (`refusesAReverseWeightWithAnUnrelatedNameAndOtherValues`).
  A name that is only a word for the way back, such as `retour` or `Rückweg`, is no longer unrelated, and is refused (`refusesUntilColumnsDecide`).
- The Parquet file of a table that Arrow has sorted equals that of a sorted frame with a fresh `RangeIndex`, whose ids must load. Both were written and compared: they have the same bytes (`test_keeps_the_edge_ids_of_a_sorted_arrow_table`).
- `0` above ascending ids is also the output of `seq 0 99`. Refusing unsorted lists of depots was tried and undone: it stopped every plain list that starts at
  the vertex 0, and an extra depot shows in the result without changing another row, except in `--nearest` (`refusesTheHeaderOfPandasAboveDepots`).
