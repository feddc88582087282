# A paused node started a finished or cancelled export again

**Found by** the independent tester of the clients.

**Symptom.** A node that resumed executed a request that its client had long repeated elsewhere, and published an export that had been cancelled.

**Cause.** Nothing told the late attempt from a new command. The marker of a cancellation names only the request that created the staging directory, and only until the next start. It does not
cover a request that joined or was refused, or an export that was published and then removed.

**Fix.** Before a node answers a request that may start an export, it records the request id in the catalog. `ServerExports` creates no staging directory for a recorded id.

**Test.** `LostResponseTest.delayedStartDoesNotRepeatRemovedExport`.

**Cost.** One read on the leader and one log entry per export command; polls need neither.

**Left.** The check and the creation of the directory are not one atomic step, so a node that pauses exactly between them can still start the export.
