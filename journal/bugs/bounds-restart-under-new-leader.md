# The time bounds of a job started again under each leader

**Found by** an independent check of the promises.

**Symptom.** A blocked job never failed if the leader changed more often than every 3 minutes.

**Cause.** The blocked time and the count of stalls were only in the leader's memory.

**Fix.** The leader commits both as `record_waits`, the time every 10 s. A new leader continues from them if the step is blocked within 30 s.

**Test.** `LeaderViewTest.keepsTheWaitingTimeOfAJobUnderANewLeader` and `RetryPolicyTest.continuesAnInheritedWaitAfterABriefAttempt`.

**Cost.** A new kind of log entry, one per blocked job every 10 s.

A stuck worker on a node that answers probes has [its own fix](stuck-worker.md).
