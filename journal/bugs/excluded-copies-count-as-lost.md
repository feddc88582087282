# Loads and backups failed for lost data that excluded machines had

**Found by** a model tester who did not write the code.

**Symptom.** `INPUT_LOST` for a load whose chunk's three holders were excluded, and `DATA_LOST` for a backup with one holder excluded and two killed.

**Cause.** `StagePlanner` let a stage read excluded nodes only if one of the inputs that it knew had no other copy. Uploads and the parts of a backup are not among those.

**Fix.** Every stage may read every live node, and the special case is deleted. Hedged reads already asked excluded nodes last.

**Test.** `GrayFailureTest.letsAStageReadFromAnExcludedNode`.
