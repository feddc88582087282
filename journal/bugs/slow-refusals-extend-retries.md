# Slow refusals kept a client retrying for 11 minutes

- **Found by** a model tester of the [fix of the second failover](second-failover-gives-up.md), who did not write it.
- **Symptom.** With a hung export directory, the command line gave up after 662 s instead of 121 s.
- **Cause.** Each `UNAVAILABLE` that took over 30 s counted as work, and restarted the retry timeout. A node's own timeouts are longer.
- **Fix.** Only the first such refusal restarts it.
- **Tests.** `ResponseEventsTest.restartsTheRetryTimeoutOnlyAtTheFirstSlowRefusal` and `test_events.py::test_counts_only_an_outage_against_the_retry_timeout`, whose case of three slow refusals asserted the bug.
- **Cost.** A request whose work ends in `UNAVAILABLE` twice, each time after over a minute, is not tried a third time, as in 0.3.0.
