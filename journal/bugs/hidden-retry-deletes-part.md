# A dropped connection let a late deletion remove a finished export's part

- **Found by** a model tester of the [revocation's marker](retried-delete-breaks-export.md), who did not write it, in the control of another case.
- **Symptom.** A proxy closed the connection of a cancellation's `DELETE`, and delivered it later. The next export of that name had finished, and lost a part.
- **Cause.** The SDK's retries were off, but the JDK's `HttpURLConnection` repeats a request without a body by itself. The cancellation saw one successful request, and removed its marker.
- **Fix.** Such requests stream an empty body, which the JDK never repeats. `S3AttemptTracker` counts the SDK's attempts without an answer.
- **Gain.** A 503 with S3's request id is an answer, so [throttling](throttled-delete-blocks-name.md) no longer blocks the name.
- **Tests.** `ExportPublisherTest.publishesNothingWhileADelayedDeletionMayArrive` with a closed connection, and `reusesTheNameAfterTheServerHasThrottledADeletion`.
- **Open.** After an unanswered deletion, the name is still blocked for 25 minutes. The parts' keys are documented and a repeated export has the same bytes, so no condition tells the old part from the new one. `reusesTheNameWhileADelayedDeletionMayArrive` is expected to fail.
