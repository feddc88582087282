# A running copy of a cancelled export overwrote the next one

- **Found by** a model reviewer, by reading. A model that had not written the code reproduced it on real nodes. A merely delayed copy fails for lack of its source, so the proxy acted as a slow server: it read the source at once and wrote the target later.
- **Symptom.** A part of the next, finished export had the cancelled one's rows. A late `_SUCCESS` stood alone under the name.
- **Cause.** A cancellation took the deletion of the draft for the end of all its copies.
- **Fix.** Copies run under a `RequestLease`, like deletions. While it lasts, the draft's claim stays, and so do the parts if a manifest may be on its way. A cancellation waits up to 10 s for it, and otherwise the copying node cleans up.
- **Not chosen.** `If-None-Match` on a copy would not stop a part of another format or a `_SUCCESS`, and a server may ignore it.
- **Tests.** `ExportPublisherTest.publishesNothingWhileACopyOfACancelledExportRuns` and `keepsTheNameOfAFinishedExportWhileALateCopyMayArrive`.
- **Cost.** About five more requests per commit. After a crash during the copies, or a copy without an answer, the export completes, but no other gets its name for 25 minutes.
- **Limit.** A node that is suspended for 20 minutes between the check of its lease and its request, or a copy that runs as long, outlasts the lease. S3 has no fence for that.
