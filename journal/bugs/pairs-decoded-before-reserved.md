# A million Parquet demands were decoded before their memory was reserved

- **Found by** a model reviewer who did not write the code.
- **Symptom.** Found by reading; no node was seen to fail.
- **Cause.** `PairReader` reported its memory after each slice.
- **Fix.** It reserves the rows and the decoded pages of a slice before it reads it, and the ids as it adds them.
- **Test.** `PairListTest.reservesMemoryBeforeItDecodesParquetRows`.
