# A job was accepted and then failed for disk

**Found by** an independent tester of memory and scheduling.

**Symptom.** 16,000 sources on `random-16` were accepted with 592 MiB free, and needed 1,374 MiB. A graph that could never fit was told to retry.

**Cause.** The estimate was half a byte per stored distance for every method. Admission added up free space that could not hold distinct copies, and never looked at the disks' sizes.

**Fix.** The estimate follows an earlier result on the snapshot, or else the search method. A node counts for at most one copy. A job beyond all disks or all memory is refused as too large,
with `INSUFFICIENT_CAPACITY`, also while nodes are down.

**Test.** `FootprintTest`, `AdmissionTest.refusesAJobBeyondAllDisksAsTooLargeWhileANodeIsDown` and `countsOnlyOneCopyOnALargeDisk`.

**Cost.** A submission with 64 sources or more lists the snapshot's jobs. A first job with an unusually small result can be refused although it would fit.

**Open.** The command still exits with 3 for a job that is too large, as the released manual promises and `CommandLineTest` checks.
`AcceptedJobsTest.refusesAGraphThatCanNeverFitWithAnotherCodeThanBusy` is expected to fail. A first result above the typical size still fails after its first batch.
