# Later commits damaged a backup of hard links

- **Found by** a developer who read the code.
- **Symptom.** Five running voters were backed up with `cp -al`, and committed 3,300 tokens. Restored at their addresses, all five logs counted as damaged, and only a suspended `cluster rebuild` gave a leader. The live directories lost nothing.
- **Cause.** The `commit-mark` is overwritten in place, so that of the backup advanced into segments that the backup lacks.
- **Fix.** A mark with a second link is replaced by a copy before it advances.
- **Test.** `HardLinkBackupTest.laterCommitsDoNotDamageABackupOfHardLinks`. On real processes, the restored voters now recover by themselves.
- **Cost.** One `stat` for each advance. While a full disk prevents the copy, the mark stays behind, which is always correct.
