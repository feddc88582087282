# One lost S3 reply failed an export, and blamed the directory

- **Found by** a model tester who did not write the code.
- **Symptom.** The SDK repeated `CompleteMultipartUpload`, got `NoSuchUpload`, and the export failed with `INVALID_INPUT`.
- **Cause.** `S3Bucket` mapped every status 404 to a missing file.
- **Fix.** Failures are classified by S3's error code. Only `NoSuchKey` is a missing file, and `NoSuchUpload` is `UNAVAILABLE`, so the part is written again.
- **Test.** `S3FileStoreTest.classifiesAFailureByItsCode`.
