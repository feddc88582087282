# A large table swept its group once per cell

**Symptom.** A table of 5,000 sources by 10,000 targets took 25 times the CPU time of 500 sources.

**Cause.** A piece of an export has at most 24 MB, so each cell was a piece of its own, and each piece swept the cell's group.

**Fix.** A node caches each group's sweep per block of sources, for all pieces and all kinds of export ([the stored level](../stored-level.md)).

**Test.** `IndexedBatchTest.sweepsAGroupOnceForSeparateTablesOfItsCells` counts the reads of the group's part.
