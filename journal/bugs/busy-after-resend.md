# Exit code 3 followed an attempt that the JDK had resent

- **Found by:** the independent tester of the clients.
- **How it showed:** A proxy closed the connection of a submission and delivered it later. The command exited with 3, and the delayed attempt created a job.
- **Cause:** `HttpURLConnection` resends a buffered request when its connection closes, so the transport saw only the `BUSY` of the second one.
- **Fix:** Every change is sent in streaming mode, which never resends. That mode discards the body of status 401, so a read then fetches the node's message; this also applies to uploads.
- **Test:** `FailoverTest.reportsUnknownOutcomeIfBusyFollowsClosedConnection` and `reportsMessageOfUnauthorizedChange`.
- **Cost and limits:** The JDK probes a reused connection for 1 ms before such a POST. A refused token takes a second request.
