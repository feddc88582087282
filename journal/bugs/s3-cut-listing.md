# A cut S3 reply counted as an empty listing (also s3-cut-second-page)

- **Found by** a model tester who did not write the code.
- **Symptom.** After one listing was cut inside its headers, an export completed without files or with `_SUCCESS` beside some, a backup got an old number, and a load lacked parts.
- **Cause.** `HttpURLConnection` takes the end of the connection for the end of the headers, and the SDK turns an empty body into a response of nulls. Publishing then copied whatever that listing had.
- **Fix.** `S3ReplyValidator` checks the framing and the required fields of every reply inside the SDK's retry loop. An export publishes the parts that its job recorded, and checks them before the manifest ([design](../external-files.md)).
- **Test.** `S3FileStoreTest.repeatsARequestWhoseReplyIsCut`, which cuts in and after every header line, and `ObjectStorageFaultTest`.
- **What failed.** The first version missed a cut date, which the SDK reports without a retry, and a cut total in `Content-Range`. The test found both.
