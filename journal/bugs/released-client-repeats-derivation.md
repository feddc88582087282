# The released clients could not repeat a derivation, and the error did not say why

- **Found by:** the independent tester of the clients.
- **How it showed:** The second `snapshot derive --if-absent` of fe5e171 against a new node exited with 2, and named an HTTP field.
- **Cause:** These clients send only a digest of the files' bytes. The same bytes can be an update or a removal, so accepting the request could return another derivation's snapshot.
- **Fix:** The refusal stays. Its message and the changelog say to upgrade the client.
- **Test:** `RepeatedRequestTest.comparisonWithoutKindsOfChangeAsksForUpgrade`.
- **Cost and limits:** The clients must be upgraded with the nodes. Accepting the request if the stored derivation has one kind of change was rejected: the request's kind is the unknown one.
