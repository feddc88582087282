# A job was accepted and then failed for disk

**Found by** an independent tester of memory and scheduling.

**Symptom.** 16,000 sources on `random-16` were accepted with 592 MiB free, and needed 1,374 MiB. A graph that could never fit was told to retry.

**Cause.** The estimate was half a byte per stored distance for every method. Admission added up free space that could not hold distinct copies, and never looked at the disks' sizes.

**Fix.** The estimate follows an earlier result on the snapshot, or else the search method. A node counts for at most one copy. A job beyond all disks or all memory is refused as too large,
with `INSUFFICIENT_CAPACITY`, also while nodes are down.

**Test.** `FootprintTest`, `AdmissionTest.refusesAJobBeyondAllDisksAsTooLargeWhileANodeIsDown` and `countsOnlyOneCopyOnALargeDisk`.

**Cost.** A submission with 64 sources or more lists the snapshot's jobs. A first job with an unusually small result can be refused although it would fit.

**Small graphs.** With the index, a source also stores its upward search, and an exact sum has several words. The estimate ignored both: 115 bytes per source for `transport-14` and `float-14`,
which took 1,743 and 5,439. It is now 2,035 and 4,069. The exit code is in [its own entry](too-large-exit-code.md).

**Open.** A first result above the typical size still fails after its first batch: `AcceptedJobsTest.refusesOrCompletesAFirstSearchWithAnUnusuallyLargeResult` is expected to fail.
The layout does not predict the size: `transport-14` and `express-14` are both one cell without a boundary, and take 1,743 and 6,259 bytes per source.
An upper bound would refuse most jobs that fit.

**What failed.** A size that the index build measures would not predict it either. On one snapshot, a grid of 250,000 vertices beside separate edges, two lists of 256 sources took 465 and 5,935 bytes per source.
So any estimate from the snapshot and the number of sources, with free space between the two sizes, accepts a job that fails or refuses one that fits. That includes the estimate from an earlier result.
A search from the job's own sources tells them apart, and the first batch is that search. Running it before the acceptance was not tried: it can wait minutes for its turn or for the index.
