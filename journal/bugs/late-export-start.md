# A paused node started a finished or cancelled export again

**Found by** the independent tester of the clients.

**Symptom.** A node that resumed executed a request that its client had long repeated elsewhere, and published an export that had been cancelled.

**Cause.** Nothing told the late attempt from a new command. The marker of a cancellation names only the request that created the staging directory, and only until the next start. It does not
cover a request that joined or was refused, or an export that was published and then removed.

**Fix.** Before a node answers a request that may start an export, it records the request id in the catalog. `ServerExports` creates no staging directory for a recorded id.

**Test.** `LostResponseTest.delayedStartDoesNotRepeatRemovedExport`.

**Cost.** One read on the leader and one log entry per export command; polls need neither.

## The race that this left

The check and the creation of the directory were two steps, so a node that paused between them still started the export.

**Fix.** An attempt prepares its directory under a name that is derived from the request id, then checks, and then renames. A node that records the outcome deletes
those directories before it answers, so a later rename fails. A late attempt also keeps the marker of a cancellation of its own directory.

**Test.** `ExportDirectoryTest.startsNoExportAfterAPauseThatFollowsTheCheck`. No test pauses a real node at that instruction.

**What failed.** A second check after the rename, on paper: another attempt may have joined the directory by then, so it cannot be deleted.

**Cost.** One more listing of the export directory per export command.
