# A full export disk was `INTERNAL` in other languages

- **Found by** an independent tester of the clients.
- **Symptom.** With `de_DE.UTF-8` on the nodes, an export to a full disk exited with 1 instead of 3.
- **Cause.** The JDK reports ENOSPC and EDQUOT only by the C library's message, which was compared with the English text.
- **Fix.** `SystemErrors` also compares it with what `strerror` returns in the same process. Setting the locale in the launcher would miss nodes that start without it.
- **Test.** `LocalizedFullDiskTest` writes to `/dev/full` in a French process, and is skipped outside CI if the C library has no such messages. It replaces an expected failure that planted a French message in an English process, which never gets one.
- **Cost.** Two native calls per failed write.
