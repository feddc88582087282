# Reads of jobs with long source lists exhaust the heap

**Found by** a developer, with 40 clients that read jobs of 20,000 ids of 301 characters through one of five nodes of 136 MiB.

**Symptom.** Reads of one job's trace exhausted the heap in one of two runs; its status, distances and paths were served. Reads of the distances of four such jobs ended the node, and so did submissions of their verifications.

**Cause.**

1. Every read of a job's details fetched the whole blob from all holders at once.
2. A request holds the decoded details of its job, up to 12 MB here, and no pool counts them. Requests for the same job share them; those for different jobs do not.

**Fix,** of the first cause. `DetailsReader` asks all holders for the first 512 KiB only. A larger blob is read with one hedged call, by one reader per 256 MiB of heap at a time.

**Test.** `DetailsReaderTest`.

**Cost.** Details of 512 KiB or more take a second read, which may wait for others.

**Open.** The second cause. `LongSourceListTest.servesOrRefusesReadsOfDifferentJobsWithoutExhaustingTheHeap` is expected to fail.

**What failed.** Decoding and encoding one result at a time in `ResultCatalog` still exhausted the heap in both runs. The four results take about 48 MiB, beside 20 MiB of cached log entries and 15 MiB of assignments.
A fix must reserve a result's memory for as long as a request uses it, also on the holders.
