# The copies on a hung disk kept counting

- **Found by** a model tester who did not write the code, on FUSE. Release 0.3.0 has the same code.
- **Symptom.** The node was excluded for `hung_disk`, yet `cluster wait` succeeded while half of the parts had two readable copies.
- **Cause.** The scrubber hung while it listed the directory, which its stall detector did not watch, and so never started a read.
- **Fix.** The listing and the marking of a copy are watched too. Each listed file counts as progress, so a large directory is no stall.
- **Test.** `DeviceFaultTest.noCopyCountsWhileTheListingHangs`.
