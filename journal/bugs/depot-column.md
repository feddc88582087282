# A depot list was read from a value column

**Found by** the independent tester of input formats: for `,demand` with the ids in pandas' index, the job ran from the demands.

**Cause.** Any unnamed column was dropped as a row index. The one that remained was taken without a look at its name or at `--id-column`.
Plurals such as `customers` counted as id names.

**Fix.** `IdList` selects a column whenever there are several. It skips an index only if that numbers the rows or the other column has an id's name.
An unnamed `RangeIndex` that does not start at 0 counts as an index column. Among several columns, plurals match no rule.

**Test.** `IdColumnTest.takesNoValueColumnForTheIds`. **Cost.** A filtered frame with an unknown column name needs `--id-column`.
