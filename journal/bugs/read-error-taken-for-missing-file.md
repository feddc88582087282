# One read error on `credentials.json` left a node stopped

**Found by** the independent tester of the core; the other cases by reading the code.

**Symptom.** One EIO at a node's start gave exit code 2, after which systemd does not restart it.

**Cause.** `ClusterCredentials.read` took every `IOException` for an invalid file. `Files.exists` and `File.lastModified` hide errors in the same way, so one failed lookup could:

- replace `node.json` with a new identity, or let `cluster init` replace the credentials;
- make an uploaded chunk or the staging directory of an export look expired, so that it was deleted;
- make a running export look cancelled.

**Fix.** An I/O error on the credentials is `UNAVAILABLE`, exit code 4. `FileStatus` throws where `Files` returns false, and a file without a known time does not expire.
`BlobStore` already told the two apart. For `raft/`, see [the voter's log](read-error-forgets-log.md).

**Test.** `ClusterCredentialsTest.readErrorIsUnavailableAndMissingFileIsInvalid`, `NodeIdentityTest`, `ExportDirectoryTest.failedLookupDoesNotExpireAFile` and `failedLookupDoesNotHideTheStagingDirectory`,
`UploadStoreTest.failedLookupDoesNotExpireAChunk`, `LocalClusterTest.failedLookupDoesNotReplaceTheCredentials`.

**Cost.** A node whose `node.json` can never be looked up does not start until the file is removed.
