# A reindex with a priority could not be repeated after the upgrade

- **Found by:** the independent tester of the clients.
- **How it showed:** The same key and request got `CONFLICT` after the upgrade from fe5e171.
- **Cause:** That release left the priority out of the stored digest, and the current one includes it.
- **Fix:** After a conflict, the digest without the priority is tried, and accepted if the job has the requested priority.
- **Test:** `RepeatedRequestTest.keyOfReindexKeepsItsBuild`.
- **Cost and limits:** A second lookup after a conflict.
