# The command line exited with 4 while its attempt was still valid

**Found by** the independent tester of the [attempt deadlines](effect-after-unavailable.md).

**Symptom.** `job delete` reached a paused node through a tunnel, which then closed. The command exited after 1 s, and the node deleted the job when it resumed.

**Cause.** The Java client ends its first call at once if no address listens, and did not count the health response before the attempt as contact. Python was not affected.

**Fix.** A response with the leader's time counts as contact, so no call that has sent a deadline takes that exit.

**Test.** `AttemptExpiryTest.waitsForExpiryIfTheNodeOfTheFirstCallStopsListening`.

**Cost.** Such a command retries for 60 s.
