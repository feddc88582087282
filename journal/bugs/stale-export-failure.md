# A poll of a healthy export got the error of a cancelled run

- **Found by:** the independent tester of the clients.
- **How it showed:** After a cancellation and a new start on another node, the first node answered that the export directory is not shared.
- **Cause:** A node kept a failed run for its next poll, and dropped it only if nothing was staged.
- **Fix:** A run records the origin of its staging directory. If another origin is staged, the run is dropped and its failure is not reported.
- **Test:** `ServerExportCancellationTest.pollOfRestartedExportIgnoresFailureOfCancelledRun`.
- **Cost and limits:** A poll reads one more small file.
