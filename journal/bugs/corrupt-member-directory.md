# A corrupt obsolete log directory kept a voter out of recoveries

- **Found by** the independent tester of the read errors.
- **Symptom.** The voter created six empty `retained-*` directories per second. After its restart and the loss of two others, no leader was elected.
- **Cause.** The move of the directory failed in every round. At each start it counted as an [unreadable log](read-error-forgets-log.md) that might be the latest.
- **Fix.** If the move fails, a marker beside the directory retains it.
- **Test.** `ReadErrorTest.unreadableLogThatCannotBeMovedIsIgnoredOnceSuperseded`.
- **Cost.** One more kind of file.
