# One unwritable node made a rebuild fail

**Found by** a reading of the code, and reproduced by the developer of voter recovery.

**Symptom.** With five moved logs, one unwritable, the rebuild failed with `the logs changed, or one of […] failed`.

**Cause.** It required a seal of every node with a log.

**Fix.** It tests the disks first, and leaves out the unwritable nodes. If that could lose commits, it is refused before any seal, and names them.

**Test.** `LogRebuilderTest.rebuildsWithoutAnUnwritableNodeUnlessThatMayLoseCommits`.

**Cost.** One more RPC method.
