# A long request gave up at its second failover

- **Found by** a model tester who did not write the code.
- **Symptom.** After one failover and a minute of healthy work, the loss of the next node ended the request as unreachable.
- **Cause.** The retry timeout ran from the first failure, and included later healthy attempts.
- **Fix.** It starts again after an attempt that lasted longer than any can during an outage: about two probe timeouts for a lost node, and 30 s for `UNAVAILABLE`. That happens at most ten times, so a proxy that always cuts the request still ends it.
- **Test.** `ResponseEventsTest.doesNotCountALongAttemptAsAnOutage`, and `test_events.py::test_counts_only_an_outage_against_the_retry_timeout`.
