# One old disk beside two moved voters lost an acknowledged job

- **Found by** a model tester who did not write the code. [The earlier fix](moved-logs-beside-old-disk.md) had admitted it as a limit.
- **Symptom.** A, B and C acknowledged a job and were killed at once. C was rolled back, and A and B started at each other's address. The cluster elected a leader without the job, and reported full redundancy.
- **Cause.** A moved or damaged log stopped a recovery only if it *recorded* a later commit, which happens after the acknowledgement. Otherwise its voter counted as a response, like a wiped one.
- **Fix.** The voter at whose address such a log was written counts as absent if the log ends after the best usable one, wherever the log is now. A damaged log's end is unreadable, so it reports an upper bound: the index of its sync mark, in the term that Ratis has stored.
  The wait names these voters. A rebuild, which keeps the entries, is then allowed. The third place with that check, `omitLongerLogs`, [is gone](voter-change-blocks-recovery.md).
- **Rejected.** Counting every damaged log as absent: two damaged files would always need an operator.
- **Tests.** `TornWriteTest.votersWithLongerUnusableLogsCountAsAbsent`. The model has a step that moves a disk, and loses a commit in schedule `ARVV` without the rule (`NO_MOVED_CHECK`).
- **Cost.** If only three logs are usable, and a moved or damaged one is longer than all of them, the recovery needs a confirmation, also when the further entries were never committed. No file tells the two cases apart.
