# A change took effect after its call had ended with `UNAVAILABLE`

**Found by** the independent tester of the clients.

**Symptom.** A deletion waited in a paused node. The client gave up, the snapshot was still readable, and it disappeared when the node resumed.
The manual promised only that such a call "may have taken effect".

**Cause.** Nothing bounded the life of an attempt.

**Fix.** Before each attempt of a change, both clients read the node's estimate of the leader's time, which the probes carry, and add the rest of their retry timeout: 2 to 60 s.
The leader checks that deadline just before it appends the entry. The call ends as `UNAVAILABLE` only once its failed attempts have expired, and retries `BUSY` until then.
No clock of a client or follower has to agree with the leader's. A delay only makes the estimate too low, which is safe: the first expired attempt is repeated with at least 30 s.

**Rejected.** Withdrawing the request id needs a leader, and the call has ended because it reached none.

**Tests.** `DelayedRequestTest.deletionHasNoEffectAfterItsCallHasEndedAsUnavailable` and the two after it, and `test_ends_change_only_after_its_unanswered_attempt_has_expired`.

**Cost.** One more request to the node per attempt of a change. A failing change ends up to 2 s after its retry timeout, or [30 s and more](slow-body-always-expires.md) after an expiry.

**What cannot be fixed.**

- An entry that was appended in time may be committed later, when a majority returns. A new leader cannot tell it from one that was acknowledged, so it must keep it.
- A new leader whose clock is behind its predecessor's accepts an attempt for that much longer.
- Without the header, a delayed attempt has the same bytes as a retry after `Retry-After`, which must be accepted. No node can refuse one and accept the other.
  It [acts only on the object whose id it names](late-deletion-by-name.md).

**The same elsewhere.** A rebuild, and the start or cancellation of a server-side export, are no log entries. The node checks their deadline before it begins, so one that has begun in time may end later:
`ServerExportCancellationTest.cancellationAndStartHaveNoEffectAfterTheirCallsHaveEnded` and `CatalogLossTest`.

**Measured** on six processes, with a follower paused just before it read a deletion: after exit code 4 and the resumption, the snapshot was gone with the command of fe5e171, and stayed with this one.
