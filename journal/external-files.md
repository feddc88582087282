# Committing exports and backups

**Problem.** Testers with a proxy in front of MinIO found nine ways in which an export, a backup or a load lost files or failed for good. Ownership, order and completeness were all derived from listings, and no reply was checked.

## The sequence

| Step | Export | Backup |
|---|---|---|
| Claim | The name, before the first file appears under it | The number, by an exclusive creation, which the catalog then records with the state |
| Write | Into a draft | The parts that the location lacks |
| Check against the job's record | The parts' names and total size; on S3 again after the copies | All parts of the captured artifacts |
| Commit | The manifest | The manifest |
| Clean up, which cannot fail the job | The claim and the draft | The marker |

| Question | Options | Choice |
|---|---|---|
| Where replies are checked | At each call, a failure would repeat a whole stage. Another HTTP client would need an adapter, and still not check fields | One interceptor, inside the SDK's retries |
| When an export claims | At its start, an interrupted export would block other clusters for a day, and a foreign file that appears meanwhile would look like its own | At its commit. The loser has written its draft in vain, as before |
| Where the claim is | Under the name, a directory could not be published by one rename | `.claims/`, with names that are prefixes of each other for nested exports |
| Nested names | A lock covers one process | Both claim and then look. The inner export yields, and the outer one retries |
| The key of a claim | One key per name with an exclusive creation came first, and [a late deletion removed the next claim](bugs/late-deletion-removes-claim.md) | A new key for each attempt, and a listing after it is written |
| The order of backups | Number first and capture later gives a new state an old number. Refusing a second backup breaks scripts | One log entry for both, and a job starts the earlier ones of its location first |
| A hung location | One pool per store lets one mount inside it hold all threads | A share per location |

## Assumptions about S3

These were compared with the API reference and the SDK's issues. Only MinIO was run.

- A missing key gives 404 only with `s3:ListBucket`, which the manual now requires.
- Directory buckets list only prefixes that end in a slash, and `.draft-` does not. Listing the whole root instead would slow down large buckets, so the manual asks for a general purpose bucket.
- The SDK adds a CRC-32 to each part, and its issue 6518 reports completions that then fail. An upload now names the algorithm and lists the checksums, unless they are configured off.
- A conditional write can also end with 409, which is retried.
- A socket's timeout covers only reads, so an attempt now ends after five minutes.
- A failure of the credentials provider is retried once any request has been signed. Before that, it is a wrong setting, and is reported at once.
- Every node listed the draft every 2 s to enforce `--max-size`. Now about eight do.

## Other suspicions

- **Parts are not reread before `_SUCCESS`.** Not changed. A part is synced, or checked by S3, before it counts; a resumed one is reread; and the recorded size is now the count of written bytes. Later damage is that of the user's storage, as it is after the commit.
- **A deposed leader can commit a nested export.** The claims order all processes.
- **A local cluster's backups are in its data directory.** Not changed. They protect against a mistaken deletion of a snapshot, the manual says to choose another directory, and a refusal would break that use.
- **`backup verify` did not name a file with a read error.** It now lists it with the damaged ones: `ObjectStorageFaultTest.namesAPartThatCannotBeRead`.
- **A restore sorted its manifest for every stage.** No loss. The order is now cached, and the names are checked only in the first and the last stage. The gain was not measured.
- **A killed node leaves a temporary file in a backup location.** Not changed. It is hidden and never read, and another cluster's running write looks the same.
