# The index build after a derivation with a weight of 1e300 exhausted every heap

- **Found by** a model tester who did not write the code.
- **Symptom.** About 20 `OutOfMemoryError`s, again at each retry.
- **Cause.** The build is admitted with the estimate of the base, whose exact sums had fewer words.
- **Fix.** `IndexJob.requireCellCapacity` checks the real layout before the first stage, so the build and its retries fail at once, with the amounts.
- **Test.** `IndexJobTest.refusesACellThatOutgrowsItsAdmissionAndEveryNode`.
