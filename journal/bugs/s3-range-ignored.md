# A load took a whole object for the range that it had requested

- **Found by** a model tester who did not write the code.
- **Symptom.** Behind a gateway that answers a ranged read with status 200, a load stored the object's first rows in place of later ones.
- **Cause.** `S3InputStream` checked neither the status nor `Content-Range`.
- **Fix.** `S3ReplyValidator` retries a reply for another range. Status 200 is accepted only for a range from byte 0, and the stream compares the object's size with the listed one.
- **Test.** `S3FileStoreTest.neverReturnsAnotherRange`.
- **Cost.** A server that always ignores `Range` fails the load of a large object, with that reason.
