# A rebuild preferred an undone restore to four original logs

**Found by** the independent tester of the recovery fixes.

**Symptom.** A cluster ran from copies, and then from its originals again. One voter was later restored from the discarded copy. No leader was elected, the error named only an intact voter, and `cluster rebuild` lost a confirmed load.

**Cause.** A restore takes its generation from the clock, so it outranks the originals. `LogRebuilder.checkSingleHistory` considered only rebuilds.

**Fix.** It also considers restores, and names the node whose `raft/` to move away. The refusal of the recovery names the holders of both histories.

**Test.** `LogRebuilderTest.refusesToPreferAnUndoneRestoreToTheOriginalLogs`.

**Still open.** No leader is elected until that log is moved away: `LogRebuilderTest.originalVotersRecoverBesideAnUndoneRestore` is expected to fail.

**What failed.** Counting a log as absent if a majority of original logs has commits that it lacks. That test then passed.
With one command that the restored cluster had acknowledged, the originals elected a leader without that command, beside the voter that held it.

**Why no fix is safe.** In one run, the restore is a drill. In another, it is meant to stay and commits a load, and four machines later mount their old disks by accident.
The files and messages are the same. The first run asks for a leader, which in the second hides a commit that a responding voter holds. Waiting loses nothing.
