# Python's Parquet export gave up at its second failure

- **Found by** the independent tester of the clients.
- **Symptom.** A long download that dropped twice raised `UnavailableError`, although its node was healthy.
- **Cause.** The time in which a repetition skipped the known bytes counted as an outage.
- **Fix.** Arriving bytes end the outage, for up to ten repetitions without a new byte.
- **Test.** `test_repeated_stream_is_no_outage_while_bytes_arrive`.
- **Cost.** A download that always fails at one point ends later.
