# Server-side exports shared a name, and passed to a new token

- **Found by:** the independent tester of faults.
- **How it showed:** Two exports with one name both ran, and the slower one left its parts. A new token of a revoked user's name cancelled
  that user's export. Once in 20 runs with a paused node, a finished export had a temporary file.
- **Cause:** Only finished exports reserved their name, the origin had only the user's name, and temporary files were deleted before the
  rename, while another run could still add one.
- **Fix:** An export creates its staging directory atomically, and then looks for another of its name. The origin has the token's id, and
  tokens record whether they inherit. Temporary files are deleted after the rename.
- **Test:** `ServerExportCancellationTest`; `ExportDirectoryTest`.
- **Cost and limits:** Two exports that start at the same instant may both be refused. The list shows the user's name without `~revoked`.
