# Exit code 3 did not mean that nothing was accepted

**Found by** the independent tester of the clients, as a lead from reading the code.

**Symptom.** Reproduced against a stub node: a submission whose first attempt got no answer and whose second got `BUSY` exited with 3, although the first could still be committed.

**Cause.** `BUSY` is not recorded as the outcome of a request, so that an overloaded cluster writes nothing for it. It therefore does not stop a delayed attempt.

**Fix.** The Java and Python transports report `UNAVAILABLE`, whose outcome is documented as unknown, if `BUSY` ends a submission or deletion after such an attempt.

**Test.** `reportsUnknownOutcomeIfBusyFollowsUnansweredSubmission` in `FailoverTest`, and its twin in `test_blocked_calls.py`.

**Cost.** A script sees exit code 4 instead of 3 if a full queue coincides with a fault.

**The same elsewhere.** Cancellations, drains, resumptions, rebuilds and server-side exports have no idempotency key, and still ended with `BUSY`. They now follow the rule:
`FailoverTest.reportsUnknownOutcomeIfBusyFollowsUnansweredAction`, and the test of a cancellation in `test_blocked_calls.py`.

The unanswered attempt itself [now expires](effect-after-unavailable.md) before the call ends.
