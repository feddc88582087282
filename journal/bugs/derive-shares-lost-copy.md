# A derived snapshot shared a part that had lost a copy

**Found by** an independent tester of the stored copies.

**Symptom.** `DATA_LOST` after two losses that followed the derivation, if a copy of the base had been damaged before it.

**Cause.** A part was shared if its holders were up. Nothing checked that they had intact copies.

**Fix.** `StepContext.sharePart`, through which all sharing goes, has f + 1 participants read their whole copies. A holder restores a damaged copy from the
others. If one does not confirm, the part is written again. A holder that fails afterwards aborts the stage, as it does for a written part.

**Test.** `SharedPartCopiesTest.derivesFromABaseWithDamagedCopies`.

**Cost.** A derivation reads three copies of all shared parts from the disks. Parts on a draining node are written again.

**Replaced** by [confirmation from the inventories](../layered-stages.md#confirming-shared-copies), which leaves undetected damage to the scrubber. The test is now `scrubsTheDamagedCopiesOfABaseForBothSnapshots`.
