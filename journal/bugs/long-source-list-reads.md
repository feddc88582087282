# Reads of jobs with long source lists exhaust the heap

**Found by** a developer, with 40 clients that read jobs of 20,000 ids of 301 characters through one of five nodes of 136 MiB.

**Symptom.** Reads of one job's trace exhausted the heap in one of two runs; its status, distances and paths were served. Reads of the distances of four such jobs ended the node, and so did submissions of their verifications.

**Cause.**

1. Every read of a job's details fetched the whole blob from all holders at once.
2. A request holds the decoded details of its job, up to 12 MB here, and no pool counts them. Requests for the same job share them; those for different jobs do not.

**Fix,** of the first cause. `DetailsReader` asks all holders for the first 512 KiB only. A larger blob is read with one hedged call, by one reader per 256 MiB of heap at a time.

Of the second: `DecodedJobCache` holds all decoded results and job descriptions of a node, weighed by their decoded size. A request pins its job until its response is sent, and a holder until its task ends.
A value of 512 KiB or more is decoded only if it fits beside the pinned ones. A request waits 5 s for that, without the details; a holder refuses at once, and the read moves to another holder or to the node that has the request.
The former cache weighed deflated details, so it kept 64 results with compressible ids. The workers of a verification now share one result, and a finished server-side export keeps none.

**Test.** `DetailsReaderTest`, `DecodedJobCacheTest` and `LongSourceListTest.servesOrRefusesReadsOfDifferentJobsWithoutExhaustingTheHeap`.
In the first case, 15 s each of distances, paths, jobs, traces, exports and verifications of four jobs left no `OutOfMemoryError` in any log. Of 200 distances, 21 were refused as `BUSY`, on an overloaded host.

**Cost.** Details of 512 KiB or more take a second read, which may wait for others, and holders ask the leader for them. On a small node, a long export or a slow client of one such job makes reads of another `BUSY`.

**What failed.** Decoding and encoding one result at a time in `ResultCatalog` still exhausted the heap in both runs. The four results take about 48 MiB, beside 20 MiB of cached log entries and 15 MiB of assignments.
