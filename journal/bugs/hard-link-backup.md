# A backup of hard links passes as the original log

**Found by** the independent tester of the operator's tools.

**Symptom.** Five voters were backed up with `cp -al` and restarted, and a token was revoked. From those backups at new addresses, `cluster rebuild` said that no commit was missing, and the token worked again.
With `cp -a`, the rebuild is suspended and the token is refused.

**Cause.** `MemberDirectory.isCopy` compares the creation times of two files, and a hard link keeps them.

**Fix.** The sync mark also records the creation time of its directory, which no link keeps.

**Test.** `HardLinkBackupTest.recognizesABackupOfHardLinksAsACopy`.

**Cost.** 16 more bytes in each mark.

**Limit.** A file system without creation times, or an older mark, gives no such evidence.
