# A member that had only caught up recovered an abandoned rebuild

**Found by** the developer of voter recovery, from the code. Only the test shows it: kills of real processes missed the interval.

**Symptom.** The source of a rebuild stopped after a new member had received its log, and before it had added that member. Both returned, and the source led, although it [must wait](abandoned-rebuild-takes-over.md).

**Cause.** Any holder of the best log may start a recovery, but only the sole voter itself applied `RecoveryRules.checkSoleVoter`.

**Fix.** Before any node recovers a log with one voter, that voter applies the rule.

**Test.** `LogRebuilderTest.memberThatOnlyCaughtUpDoesNotRecoverAnAbandonedRebuild`.

**Cost.** One call per survey from such a member. A crash in that interval now [needs a second rebuild](repeated-lossless-rebuild.md) too.
