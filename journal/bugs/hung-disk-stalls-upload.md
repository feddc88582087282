# A disk that hung during an upload stalled the load

- **Found by** the independent tester of the clients.
- **Symptom.** The node was excluded and new loads ran, but the running one waited for its socket timeout of 10 minutes or more.
- **Cause.** The node's health check said that it was working on the request.
- **Fix.** An excluded node reports its uploads as inactive. Both clients then repeat the chunk, get `UNAVAILABLE`, and move to another node.
- **Test.** `ExcludedUploadTest`.
- **Cost.** The load still waits for the exclusion, and then 30 s.
