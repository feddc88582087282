# A damaged Parquet page could hang a worker

**Found by** a developer, who flipped bits ([input-formats.md](../input-formats.md)) and guarded the two cases found. A fuzzer that also writes huge
variable-length integers found a third within 16,000 trials: with a bit-packed run of 400 million groups, the reader waits forever for its next batch.

**Cause.** Hardwood 1.1.0.Beta3 trusts the counts in a page, and decodes on threads of its own, for which the worker waits without a limit.

**Fix.** Version 1.1.0.Final checks sizes, counts and snappy's length itself, so our guards are deleted. With a context of zero threads and a chunk in memory,
it decodes on the worker's thread, and there is nothing to wait for. It sees no offset index or statistics.

**Tests.** `DamagedParquetTest` writes a huge integer at every offset of four files, and timed out before the fix. The fuzzer then ran 953,730 trials on
files of every codec and encoding: each was read or refused as invalid input, with no hang, crash or other exception in a heap of 700 MB.
Without page checksums, a changed value still cannot be detected.

**Cost.** A worker no longer decodes on a second thread. This was not timed.

**Review of a longer timeout**, by a developer who did not write the change. `ParquetInputTest.readsMutatedFilesWholeOrRefusesThem` went from 60 s to 300 s, which was less strict: it also lost the separate thread that
ends a test whose decoder ignores interrupts. Its 600 trials can exceed 60 s on an overloaded host, so the total stays, and each trial now has a preemptive timeout of 30 s.
