# Demands, pairs, points and lists accepted a cut last row

- **Found by** a model tester who did not write the code.
- **Symptom.** A file that ended inside `2,6,1250,Beta` gave the flow 12. A decimal comma after the first megabytes was refused.
- **Cause.** The check was in the load, and lists and points had their own row parsers.
- **Fix.** `LocalTableReader` parses all of them with `ChunkParser`, and ends with `TableValidator`. Their commands got `--allow-missing-newline`. A late decimal comma applies if no earlier number has a point.
- **Test.** `TableContractTest` (cut last row, `refusesAPipeWithoutAFinalNewline`), `PairListTest.findsADecimalCommaAfterTheFirstChunks`.
- **Cost.** A piped list needs its final newline.
