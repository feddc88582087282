# Leader changes let jobs of low priority starve

**Found by** the independent tester of the core.

**Symptom.** Under 40 users and repeated faults, such jobs stayed queued for 14 minutes. A job that has waited for five gets the next turn.

**Cause.** Each leader started those five minutes again.

**Fix.** A queued job's wait counts from its submission. A wait between two stages is committed with `record_waits` once it has lasted 10 s.

**Test.** `LeaderViewTest.givesAnOverdueJobTheFirstTurnUnderANewLeader`, and `keepsTheWaitBetweenTwoStagesUnderANewLeader` for the second case, which a review of this journal found.

**Cost.** One optional field, and two commits for each stage that waits over 10 s.
