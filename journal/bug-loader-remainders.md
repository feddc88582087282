# What the loader still guessed

**Found by** the developers who fixed [the first guesses](bug-loader-guesses.md), and by `variants`.

| Input | Cause | Fix |
|---|---|---|
| A `Total` row in an update above 256 KiB, with decimal weights, or in a removal | Change files had their own check, on the head and on integers | `TotalRowValidator` covers them. The ids 1, 2, 3 also end with their sum, so the label must precede the id, or the weights must sum too |
| An export whose last row has the vertex `Total` was refused | Two labels counted as two sums | In an export, one id must be a sum |
| A list's row of units became the id `-` | Lists had no rule for null markers | Refused unless quoted |
| pandas' header `0` became a depot or a removed edge | A list's first number was always an id | Refused unless the ids ascend |
| A reverse cost with an unrelated name was ignored | It had to mark a missing arc and to resemble the weight | Either suffices, unless the name says something else |
| Rows above a header were skipped as titles | A known header ended the search | Refused |

**Tests.** `AmbiguousInputTest`, `AmbiguousListLineTest` and `ChangeSchemaTest`.

**Cost.** An unsorted list that does start with the id 0 needs a header. A directed load with a copy of its weight column needs `reverse_weight=-`.

**Left,** each with an expected failure. In all four, an ordinary file has the same form, so the only sound rule would refuse that too.

- An id column of mostly text is ignored. Refusing one that has any number would refuse SUMO's tables, which have `18` beside `17#1`.
- A reverse cost with an unrelated name, other values and no missing arc looks like a speed or a price.
- A table that Arrow has sorted equals, with its metadata, that of a sorted frame with a fresh `RangeIndex`, whose ids must load.
- `0` above ascending ids is also the output of `seq 0 99`.
