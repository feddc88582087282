# fastparquet's boolean columns were refused as damaged

- **Found by** the independent tester of the input.
- **Symptom.** A page with a multiple of 8 booleans failed the load, even in an unused column.
- **Cause.** fastparquet appends a whole byte to such a page, which the reader library rejects.
- **Fix.** `ParquetPageRewriter` counts the page's values and removes that byte.
- **Test.** `test_reads_booleans_of_fastparquet`.
- **Cost.** The levels of such a page are decoded twice. A column that cannot be sampled still fails the load, since it may be a direction.
