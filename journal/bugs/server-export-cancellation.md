# A cancelled server-side export started again

- **Found by:** a review of the manual's caveats; the independent tester of faults reproduced it.
- **How it showed:** After a cancellation, a poll without `"start": false` restarted the export on another node.
- **Cause:** Only the node that ran the export knew of the cancellation.
- **Fix:** A cancellation renames the export's origin to a marker in the shared directory, which only a new request with `"start": true`
  removes. Clients bind a cancellation to the export's start time, so a delayed one keeps a later export.
- **Test:** `ServerExportCancellationTest.staysCancelledOnEveryNode` and `delayedCancellationKeepsLaterExport`.
- **Cost and limits:** Over HTTP, starting a cancelled export within 24 hours needs the field.
