# A test waited in vain for the deletion of a failed stage's parts

**Found by** a developer, in one run of `TaskStageTest.failsTheJobWithATasksError` on an overloaded host.

**Symptom.** Parts of the failed stage were still stored after 90 s.

**Cause**, from reading the code. A write can arrive after the collection that its tombstone starts. The next collection followed after the probe timeout, which this test sets to 10 minutes, and not after the inventory interval of 2 s.

**Fix.** It follows after the shorter of the two.

**Test.** The same one; none forces the late write.

**Cost.** None with the default timings.
