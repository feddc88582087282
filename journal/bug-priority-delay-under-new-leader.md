# Leader changes let jobs of low priority starve

**Found by** the independent tester of the core.

**Symptom.** Under 40 users and repeated faults, such jobs stayed queued for 14 minutes. A job that has waited for five gets the next turn.

**Cause.** Each leader started those five minutes again.

**Fix.** A queued job's wait counts from its submission. Between two stages it still counts from the election.

**Test.** `LeaderViewTest.givesAnOverdueJobTheFirstTurnUnderANewLeader`.

**Cost.** None.
