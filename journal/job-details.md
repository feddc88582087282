# Job details outside the catalog

## Problem
Version 1 kept every job's specification and step outputs in the catalog, as JSON trees. Two clusters of five nodes were
made with that release to see it fail:

| Cluster | What the release did |
|---|---|
| 31 jobs of 20,000 sources on a 21,000-vertex grid, 512 MiB per node | A restart ended in `OutOfMemoryError` on every node |
| 6,900 jobs of 500 depots on a 600-vertex grid, 3 GiB per node | `job list` failed with a payload of 283 MB, and a restart looped on "recovering generation N" |

With 5,900 jobs the second cluster still restarted and listed: these jobs take 41 KB each, and the limit of one message
is 269 MB.

## Where the details go
1. Write the specification as a blob before the submission commits, and each output with its step. The catalog never holds
   details. Not built: every submission and every step's start would wait for another replicated write or read, an
   abandoned submission would leave blobs without a tombstone, and the jobs of version 1 would need a second mechanism.
2. One blob for a batch of jobs. Not built: a deleted job's sources would stay on disk until the whole batch is deleted.
3. Chosen: the catalog holds the details while a job is unfinished, which at most 256 jobs are. The leader moves them into
   one blob per job afterwards. Jobs of version 1 are just complete jobs that have not been moved yet, so the migration is the
   code that runs all the time. Nothing is added between a submission and its completion.

A move is fenced like a step: one entry allocates the ids of up to 64 jobs, and a second commits those whose copies are
durable. The details' artifact refers to the job's results, so the entry has one artifact id however many steps there were.
Failed and cancelled jobs have no results, and drop their details.

A list needs a job's counters, which were sums over the details. The mover stores those sums, about 50 bytes, in the entry.
The node that answers reads the blob from all its holders at once. Reading them in turn would have made `job show`
wait for two minutes on a paused node, which it never did before.

## Deflated JSON instead of trees
`PackedJson` replaces `JsonNode`. Its deserializer also accepts plain JSON, which it copies token by token into the
deflater, so version-1 entries and images are read by the same records without ever building a tree. Jackson's own
`copyCurrentEvent` passes decimals through a double, so numbers are copied as text.

Both broken clusters start with 512 MiB per node. The 93 sampled jobs gave the release's JSON before and after their move,
and one export of each cluster the release's bytes. A voter's live heap was then 21 MB with 6,902 jobs, and 19 MB with the 33
large ones; the first cluster's `raft/` shrank from 503 MB to 0.8 MB at the next restart.

## References of old results
The first plan was to derive the references from results to their index while reading a version-1 image. Voters take
images at different positions, though. A step that committed before its snapshot's index would get the reference on a
voter with a later image, and not on one that replays the entry; after a `reindex`, they would disagree about a tombstone. The references are now
added by the first entry of version 2, which is the same position everywhere. `CatalogReplayTest` compares the bytes of a
replayed and a restored catalog.

## Stage plans
`open_stage` replaces `start_attempt`, and carries the execution kind, the output kind, the inputs and opaque parameters.
The inputs are retained while the stage is open. Checking them only at the commit would be simpler, but a replaced index
would then be deleted under a running step, whose job can fail with `DATA_LOST`. The catalog implements checkpoints, and
stores task stages like collective ones; nothing executes the latter yet.

## Pages and the limit
A page is a scan of an ordered map, without an index per filter; a filter that matches nothing scans every entry.
`--limit N` selects the latest jobs, since those are what a user looks for, and prints them oldest first as before. An
unpaged HTTP list is streamed from pages of 1,000.

A fixed number of jobs would be too low for large nodes or too high for small ones, and would ignore that a job of 20,000
sources has 20 steps. The limit is therefore on an estimate of the heap. Only the leader checks it, before it proposes an
entry, so the estimate can change without changing a replay.

## 100,000 jobs
`bin/benchmark catalog-growth` copies jobs through the real control plane, because depot runs take turns: the release ran
about 15 a second on a tiny graph. The first version used the smallest generated graph, whose results take 454 KB per copy, and
filled the disk after 35,000 jobs. It now uses 600 vertices, and checks the free space first.

With 100,008 jobs, the largest live heap of five 512 MiB nodes was 81 MiB, and the estimate 98 MiB. Restarted with 300 MiB per node,
the cluster refused a job at its limit of 96 MiB, pruned one user's jobs, and then accepted it.
