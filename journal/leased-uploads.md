# Uploads as leased artifacts

**Problem.** Uploads were a second replicated store: a file format, a listing, a copier and a reconciler of their own. The scrubber skipped them,
their expiry read file dates, and five bugs that the blob store did not have were fixed in them separately.

**Constraints.** A nightly upload has thousands of chunks, and a what-if has a few hundred bytes. Neither may wait for a log entry per chunk.
The HTTP API has no upload session: a client sends chunks to any nodes, and names them in any order and any number of jobs.

| Option | Judgement |
|---|---|
| An artifact per chunk, committed before the response | One or two commits on each chunk's critical path |
| An artifact per client session | Needs a new route, and a chunk could not be released alone |
| An artifact per node and period, whose parts are the chunks | Mixes users and jobs in one artifact, so it needs references per part, and the deletion of single parts |
| An artifact per chunk, on ids leased in advance, committed with the job | Chosen. Tombstones, repair, drains and the counts in the status apply unchanged |

Only the last was built.

**Design.** The leader leases 256 ids with one entry. A chunk makes two calls to the leader and no commit: one for its id and holders, and above 4 KiB one that admits its size. Sizes and releases
are committed together, at most once per probe interval. The submission has about 70 bytes per chunk, less than the chunk takes in the job's specification, which is already bounded. At most 50,000 leases exist.

- **Parts of 2 MiB.** A blob is written from one array, so a chunk of 64 MiB as one blob would take several times that of heap on three nodes. With parts, replication also overlaps
  with reception. The cost is a file and its fsyncs per part.
- **The leader lists the holders at the submission.** `node_ids` comes from the client, and a copy can be lost in the hours before. `MAKE_COPIES` alone would be simpler, but rereads each existing copy from the device.
- **The chunk id is signed.** The random ids had been capabilities, and artifact ids are consecutive. The id also has the size, which a listing of blobs lacks.
- **Expiry uses the retention clock** of idempotency keys. It stands still while there is no leader, and an entry records it at least every ten minutes while leases exist.
  So a stop of the cluster no longer counts toward the six hours.
- **Decompressed text** had been stored as chunks. It now goes to a `SpillStore`, whose unlinked file needs no cleanup.

**Cost.** Five nodes of 500 MiB on four shared cores, at a load average of 40 to 100, alternately with release 0.2.0, after one warm-up run. CPU seconds are those of all nodes.

| | 0.2.0 | Leased artifacts |
|---|---|---|
| 32 chunks of 16 MB over 16 connections, s | 4.6, 4.9, 3.7 | 5.9, 4.4, 4.0 |
| Their CPU seconds | 15.4, 14.7, 11.5 | 19.3, 14.4, 13.6 |
| 1 kB, median of 101, ms | 15.5, 11.2, 13.2 | 20.0, 10.7, 10.2 |
| Their CPU seconds | 4.4, 2.3, 3.0 | 5.5, 2.8, 2.5 |

The large upload is about 8% slower and takes 14% more CPU, which was not profiled. The candidates are the arrays of 2 MiB that each write encodes and decodes, and eight times as many fsyncs.
The first version also computed the SHA-256 of each part, and admitted small chunks. Removing the former made no visible difference. The latter had cost 1.2 ms and 60% more CPU.

**Limits.** Sizes and releases that a failed leader had not committed are lost: those chunks miss in the headroom until a job names them, or stay until they expire.
A chunk that no job names is scrubbed, but not repaired.
