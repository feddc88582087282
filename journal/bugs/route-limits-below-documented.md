# Demands are refused within the documented memory

- **Found by** a model tester of the new route tracer, who did not write it. Release 0.3.0 refuses them too.
- **Symptom.** With 51 MiB for a request, 300,000 demands of distinct vertices are refused, and 600,000 rows of Parquet, while 1.4 million rows of CSV pass. The exit code is 3, although no retry can succeed.
- **Cause.** `PairReader` charges about 100 bytes per distinct id. `LocalTableReader` charges three times a Parquet file until the request ends.
- **Open.** No fix was tried yet. `BoundedRoutesTest.sumsFlowsOfManyDistinctVerticesWithinTheDocumentedMemory` is expected to fail.
- **Also found.** Two new sentences of the manual were too generous about `--sum` beside zero weights, and about undirected edges. They are corrected.
