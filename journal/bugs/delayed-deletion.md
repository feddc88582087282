# A delayed deletion removed a later snapshot or token

- **Found by:** the independent tester of the catalog.
- **How it showed:** A follower was paused just before it read a `DELETE`. The client succeeded on another node, and the name was used
  again. The resumed follower then deleted the new snapshot, or revoked the new token. After a retry, deleting a name that never existed
  succeeded.
- **Cause:** The commands had only the name, and each node made up its own request id. Both clients made up for that by taking `NOT_FOUND`
  after a failed attempt for success.
- **Fix:** Clients resolve the name first and send the id, which the state machine compares. All attempts of a call also share a
  `Deltaspan-Request-Id`, whose first outcome is committed even if it is a refusal (`MutationRunner`). An id alone was not enough: a
  deletion that was refused because of a pin could still take effect after the pin was gone. The same holds for submissions, cancellations,
  drains, resumptions and token creations. The idempotency key could not serve as the request id, since users repeat a key after a refusal.
  A rebuild, which has no catalog to commit to, is bound to the generation of its plan.
- **Test:** `DelayedRequestTest`, whose proxy holds a request back and sends it later; `CatalogTest` for the state machine, and `CatalogLossTest` for the rebuild. Three tests that
  expected `NOT_FOUND` to become success now expect the error.
- **Cost and limits:** One more read per deletion, revocation and reindex, and one commit per refusal. The log has new entries and fields.
  `BUSY` is not final, since clients retry it, so a delayed submission can still be accepted after a call has ended with it;
  the clients [report that as `UNAVAILABLE`](busy-after-unanswered-attempt.md).
