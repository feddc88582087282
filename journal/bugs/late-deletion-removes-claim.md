# A late deletion removed the next export's claim

- **Found by** a model reviewer, by reading. A model that had not written the code reproduced it on two clusters and MinIO, with delays alone.
- **Symptom.** The deletion of a finished export's claim was repeated, and the first request arrived during the next export of that name. Another cluster's export then finished there, and was overwritten.
- **Cause.** All claims of a name had one key.
- **Fix.** Each attempt at a commit has a key of its own, and lists the claims after it has written it. That replaces the generations, the comparison of versions and the wait for an incomplete claim.
- **Test.** `ExportPublisherTest.keepsTheNextClaimAfterALateDeletionOfAnEarlierOne`.
- **Cost.** Two exports that claim at the same moment both try again. Exports need consistent listings, and no longer `If-None-Match`.
