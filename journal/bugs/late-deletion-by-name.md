# A delayed HTTP deletion removed a later snapshot

**Found by** a review against the fault model, 3 of 3 times on real processes.

**Symptom.** A node was paused with `DELETE /v1/snapshots/NAME` in its socket. The request was repeated on another node, the name was loaded again, and the resumed node deleted the new snapshot.

**Cause.** The [earlier fix](delayed-deletion.md) made the clients send ids, but left them optional. Without one, the node resolved the name when it executed the request.

**Fix.** The id is required wherever a request destroys or replaces something, and the error names the request that returns it. The error does not contain the current id,
since a script that copied it from there would resolve the name late again.

| Request | A late duplicate |
|---|---|
| Delete or reindex a snapshot, revoke a token, cancel an export, rebuild | Now needs `snapshot_id`, `token_id`, `started_at` or `generation` |
| Cancel or delete a job, drain a node, release a chunk | Its path has an id that is never used again |
| The deletions of `prune` | The plan has the ids |
| Load, derive, start an export, create a token | Refused if the name is bound, so it replaces nothing. A revoked token's secret is never issued again |

**Rejected.** A required `Deltaspan-Deadline` limits the delay but not the target: the name can pass on within the deadline. A required request id does not cover a script that chooses a new one for its retry.

**Tests.** `DelayedRequestTest.delayedPlainDeletionKeepsLaterSnapshot`, `delayedPlainRevocationKeepsLaterToken` and `refusesDestructiveRequestWithoutId`. All fail without the fix.

**Limit.** A request without a deadline can still delete the object that it names after its call has ended with `UNAVAILABLE`. That is the meaning of the code, so it is no longer listed as a bug.
