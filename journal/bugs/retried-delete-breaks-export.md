# A repeated deletion removed a part of a finished export

**Found by** a model tester of the fix of [cancelled exports](s3-cancel-leaves-files.md), who did not write it.

**Symptom.** An export to S3 was cancelled and repeated. One unanswered `DELETE` was repeated by the SDK 30 s later, and removed a part of the finished second export. `_SUCCESS` stayed.

**Cause.** Several processes revoke one claim. Each checked the claim before a deletion, but the first to finish freed the name while another's deletion was outstanding.

**Fix.** A process writes a marker before it checks the claim, and removes it after its last deletion has been answered. An export looks for markers after it has acquired its claim, and tries again while one exists. That also covers a paused process.

**Not chosen.** `If-Match` cannot tell the parts apart, since a repeated export has the same bytes. Unique part names would break the documented ones.

**Test.** `ExportPublisherTest.publishesNothingWhileACancellationMayStillDelete`.

**Cost.** A process that crashes during such a deletion holds up that name for 15 minutes.

**Open.** A request that its sender has given up on can still arrive: `keepsAnExportFromADeletionThatTheNetworkHasDelayed` is expected to fail. Keeping the marker after every failed attempt would close that, for as long as
the signature is valid, but would block the name for 15 minutes after any 503.
