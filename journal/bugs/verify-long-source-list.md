# Verifications of a job with a long source list exhausted the leader's heap

**Found by** the independent tester of the core.

**Symptom.** 24 verifications of one source each, of a result with 20,000 long ids, were all accepted on nodes of 136 MiB. The leader ran out of memory again and again, and none ended in 100 s.

**Cause.** Every attempt loads the details of the job that it checks, which the [bound on long lists](long-source-lists.md) did not count.

**Fix.** A verification records the size of those details, and `SpecBudget` counts it until the job ends.

**Test.** `LongSourceListTest`.

**Cost.** Such verifications are refused as `BUSY` while others of their kind are unfinished.

Most of the heap was held by the [cache of stage assignments](assignment-cache.md), which a later fix bounds.
