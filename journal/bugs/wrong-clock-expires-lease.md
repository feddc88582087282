# A node with a wrong clock ignored an outstanding deletion

- **Found by** a model reviewer, by reading. A model that had not written the code reproduced it with a node whose clock was 30 minutes ahead.
- **Symptom.** That node's export finished under a blocked name, and then lost a part to the late deletion.
- **Cause.** A marker's age was the difference of two nodes' clocks. The SDK corrects its signatures for a wrong clock, so the node was not refused.
- **Fix.** The age is the difference of the `Date` and `Last-Modified` headers of one reply.
- **Test.** `ExportPublisherTest.refusesTheNameAfterACrashDuringACancellationByTheServersClock`.
- **Cost.** Up to three more requests per lease that exists.
