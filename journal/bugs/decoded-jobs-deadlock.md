# Readers of jobs with long source lists blocked each other

**Found by** a tester of [the bound on decoded jobs](long-source-list-reads.md), with three jobs of 20,000 sources on nodes of 320 MiB.

**Symptom.** After a `GET` of each job, 66 of 71 concurrent requests for their distances were refused as `BUSY` by an idle node.

**Cause.** A job has two decoded values, its description and its result, and a request pinned both. Requests that waited for memory for a result thus kept the unused descriptions from eviction.

**Fix.** A request pins only the type of value that it reads, so a waiting request holds no memory. A new variant of a description takes over the reservation of the old one, for the same reason.

**Test.** `DecodedJobCacheTest.evictsTheValuesThatTheReadersOfAJobDoNotUse` and `replacesAnotherVariantOfAValue`.

**Cost.** A job's description may be evicted, and decoded again, while its result is being read.
