# Loads with many attributes or long ids exhausted the heap

- **Found by** a model tester who did not write the code.
- **Symptom.** Two million edges with 32 attributes in one Parquet row group failed on nodes of 512 MiB with "a node exceeded its memory budget".
- **Cause.** Slices, cells and added edges were sized by their rows. The dictionary of text ids had no limit, and a worker fetched the names of all its cells at once.
- **Fix.** `SliceSizer` takes a row's bytes from the footer. `LoadMemory.payloadBytesPerEdge` bounds the cells, which also keeps the part of their attributes far below the limit of a message. Names are fetched in rounds. The spill store gives up what these phases need, and `LoadMemory.reserveBytes` refuses with the amounts what still does not fit: a large compressed column, or a cell that derivations have grown. The dictionary stays in memory, and is refused beyond a third of the budget.
- **What failed.** With five copies of a name per edge, a star of 200,000 ids of 1,000 bytes still exhausted a heap of 256 MiB. It loads with ten.
- **Test.** `PayloadSizingTest`, `ParquetInputTest.sizesSlicesByTheirAttributesAndTextIds`.
- **Cost.** More cells: 130 for 1.3 million edges with 32 attributes on five nodes of 256 MiB. A large row group has more slices, each of which decodes the rows before it.
