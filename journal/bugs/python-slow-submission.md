# Python could not submit over a slow link

- **Found by** the independent tester of the clients.
- **Symptom.** 1.7 MB of sources over 200 kbit/s ended with `UnavailableError` on a healthy cluster.
- **Cause.** The socket timeout of 30 s limits the whole `sendall`, so every attempt was aborted within its body.
- **Fix.** The timeout grows by a second per 8 KiB of the body.
- **Test.** `test_sends_a_submission_that_takes_longer_than_the_control_timeout`.
- **Cost.** A large submission whose connection is silently dropped is repeated that much later. The probes still find a paused node.
