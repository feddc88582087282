# Exports as jobs, the file store and row sources

## Problem

At commit 13cda3d7, server-side exports were a second job system of 1,285 lines. Each polled node had its own run. The state was in
directory names, markers and modification times, with a failure recorded as the date 2000-01-01. At least nine entries of this journal
are bugs of that state: stale failures, late starts, owners, clocks. An export stopped with the node that had the request, and nothing kept its job from being deleted.
None of it works on object storage.

## The state

An export is now a job with one task per part file. The catalog gives it its owner, its pin, its cancellation, its retries and its refusal of late requests.

| Question | Options | Choice |
|---|---|---|
| How a name finds its jobs | A field of the request is dropped with the details of a failed job. A field of the status changes every job's stored bytes | The upper half of the request digest is a hash of the name. Two different names of unfinished exports collide with probability 2^-32, and one is then refused |
| Where a task writes | In `runTask`, a hung mount takes the executor's threads from all jobs | In `prepareTask`, on two threads per node thread. The task stores only the file's size. So a slow write is not duplicated as an overdue task, but taken over as one that has not started |
| Slots | With the other task stages, four hung exports stop all depot runs | Four slots of their own |
| A full export disk | The scheduler repeats `INSUFFICIENT_CAPACITY` with all memory, which stops other jobs | A job that writes files fails at once |
| The parts of a failed job | Deleting them is simplest, but the manual promises that a higher limit resumes | The next job takes over the draft, and keeps the parts that match their checksums |

## Drafts

The plan was to write parts under their final keys and commit by the manifest alone. But the manual has readers open `NAME/*.parquet`, and they would
read half an export without an error. An invalid part that stays until the commit stops Parquet readers, but not `cat *.csv`.

So `FileStore` has drafts, and promises of them only what object storage can do: the files may be visible early, and the manifest is written last.
`LocalFileStore` gives more, by renaming one directory. The plan for S3 was to write in place and publish nothing; [it copies instead](backups.md#object-storage).

## Row sources

`RowSource` plans, sizes and encodes splits. Streams, pieces and export jobs use nothing else, and `JobType.openRows` returns one; `JobTypeRegistrationTest`
exports the rows of a type that no main source knows. The encoders of results and of snapshots remain separate, since they cut cells differently and their bytes must not change.

## Cost

The review expected less code. The main source grew by 297 lines: `filestore` has 333, and `jobs.export` 1,093 in place of 1,285.

A CSV export of 410 MB (`transport` at scale 19, seed 431, three nodes of one thread on four cores of a busy host) had the same part files in both builds.
The nodes' processor seconds, in alternating runs:

| Build | First export | Next three |
|---|---|---|
| 13cda3d7 | 16.3 | 8.0, 5.7, 6.9 |
| As a job | 23.0 | 9.4, 6.8, 6.9 |

The cause of the difference was not examined. Other changes lie between the two builds.

## Limits

- A complete export job keeps a blob of 8 bytes per part until it is deleted, so an export needs a little free space on f + 1 machines.
- An export whose directory hangs fails after three stalls of ten minutes.
- The catalog compares whole names. `a` and `a/b` can run together, and the one that ends second fails.
- A snapshot cannot be exported on the server. Its `RowSource` exists, but the job's fingerprint, the route and the clients assume a job.
