# A repeated deletion removed a part of a finished export

**Found by** a model tester of the fix of [cancelled exports](s3-cancel-leaves-files.md), who did not write it.

**Symptom.** An export to S3 was cancelled and repeated. One unanswered `DELETE` was repeated by the SDK 30 s later, and removed a part of the finished second export. `_SUCCESS` stayed.

**Cause.** Several processes revoke one claim. Each checked the claim before a deletion, but the first to finish freed the name while another's deletion was outstanding.

**Fix.** A process writes a marker before it checks the claim, and removes it after its last deletion has been answered. An export looks for markers after it has acquired its claim, and tries again while one exists. That also covers a paused process.

**Not chosen.** `If-Match` cannot tell the parts apart, since a repeated export has the same bytes. Unique part names would break the documented ones.

**Second attempt.** A request that its sender had given up on could still arrive after the marker was removed. Each deletion is now sent once without the SDK's retries. If that fails, the marker stays until
the signatures have expired.

**Tests.** `ExportPublisherTest.publishesNothingWhileACancellationMayStillDelete` and `publishesNothingWhileADelayedDeletionMayArrive`.

**Cost.** A crash or a transient error during such a deletion holds up that one name for 25 minutes.
