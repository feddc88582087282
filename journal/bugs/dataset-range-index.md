# A dataset of a sorted Arrow table gave its `RangeIndex` to other rows

**Found by** the independent tester of the fix for [Arrow tables](loader-remainders.md).

**Symptom.** The table was refused, but its dataset or scanner loaded with the edge ids on other rows.

**Cause.** Datasets took another branch than the check.

**Fix.** The check covers both.

**Test.** `test_refuses_range_index_of_arrow_table`.

**Cost.** Unsorted datasets with such an index are refused too.
