# The cache of stage assignments held 32 copies of a long source list

**Found by** the independent tester of the [fix for verifications](verify-long-source-list.md).

**Symptom.** Five nodes of 136 MiB completed a search from 20,000 ids of 301 characters. Then 40 clients submitted verifications of one source each, and two nodes exited with `OutOfMemoryError`.

**Cause.** Each stage's assignment contains the job's specification, and `SharedContent` kept the latest 32 entries whatever their size. In heap dumps of four nodes, the 20 stages of the finished search held 75 MiB.

**Fix.** The cache also evicts above an eighth of the heap, but keeps the two pieces of the latest assignment. All 40 verifications then completed.

**Test.** `SharedContentTest.boundsTheCachesOfPublisherAndRecipient`.

**Cost.** A node that fetches a large assignment late finds it evicted sooner, and fails its start with `UNAVAILABLE`. No measured search needed a second attempt.
