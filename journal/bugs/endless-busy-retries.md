# A submission to a busy cluster never ended while a node was cut off

**Found by** the independent tester of the [attempt deadlines](effect-after-unavailable.md), which introduced it.

**Symptom.** Clients reached a node that the other nodes did not, and the cluster answered `BUSY`. `generate` had not ended after 240 s.

**Cause.** `BUSY` was retried while any failed attempt was valid. The retries reached the isolated node again, and each attempt there was valid for another 60 s. Python had the same loop.

**Fix.** The first `BUSY` after the busy timeout fixes the end of the retries: the expiry of the attempts that have failed so far. Later attempts get that deadline, or the minimum lifetime.

**Tests.** `AttemptExpiryTest.endsSubmissionWhoseFailuresAlternateWithBusy` and `test_ends_change_whose_failures_alternate_with_busy`.

**Cost.** None. An attempt that has started before that end still runs until its answer or timeout.
