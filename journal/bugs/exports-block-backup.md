# Four exports of one user blocked all backups and all other exports

- **Found by** a model tester who did not write the code.
- **Symptom.** Beside four large server-side exports, a one-row export of another user and a backup stayed queued for minutes.
- **Cause.** `StageSlots` gave all jobs with external files the same four slots. An export is one stage, so it never gave up its turn.
- **Fix.** Exports, backups, verifications and restores each have their own slots. A user without a running stage of such a kind gets a slot beyond the four.
  A limit of three per user was rejected, since two users would still hold all slots.
- **Test.** `StageSlotsTest.keepsSlotsForOtherUsersAndForBackupsBesideExports`.
- **Cost.** Up to 32 exports of one priority can run together, if nearly all have different users.
