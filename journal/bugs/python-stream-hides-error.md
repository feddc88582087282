# A late error was reported as an unreachable cluster

- **Found by** model testers who did not write the code.
- **Symptom.** Python repeated a Parquet export with a refused piece for a minute, and raised `UnavailableError`. A `BUSY` after the first progress event of flows was raised without a retry.
- **Cause.** A stream could only be cut, and the events of flows were parsed outside the retry loop.
- **Fix.** Every slow or streamed read sends [events](../response-events.md), which both transports parse inside their retry loops.
- **Test.** `test_events.py`, `ResponseEventsTest` and `LongReadTest.keepsTheCodeOfAnErrorAfterContent`.
- **Replaced test.** `test_flows_survive_the_loss_of_their_node` killed the node at its first event. A quick request now has no event before its table, so the test also drops that response.
