# Review of the cluster modules

A model that wrote none of it read all main source of `common`, `transport`, `storage`, `consensus` and `control`,
beside the sources of Ratis 3.3.1 and of Netty 4.2.21's `netty-transport`. The sources of Netty's other modules were not
available; the epoll handler was checked in its bytecode, and the TLS code only through its tests.

## Bugs

All were found by reading. Each test failed before its fix.

| Bug | Consequence | Fix | Test |
|---|---|---|---|
| Artifact ids started at `term * 10^9` in every cluster, and a node prefers its own copy of a blob | Blobs that an earlier cluster left in a directory (`node.json` deleted to get past `belongs to cluster`), or that are newer than restored voters, pass every checksum under a new artifact's id: a wrong answer | A term's first id follows the clock | `CatalogTest` (the repeated id; the wrong answer was not run) |
| Only a wrong checksum or a missing file counted as damage | A bad sector or a failed disk gives an I/O error. Such copies counted as intact for good and were never replaced | The scrubber unlists a copy that fails in two passes, and lists it again once it is readable | `BlobStoreTest` |
| A connection described a failure before it closed | If that allocation failed too, the stream went on after a gap, and a message could get wrong bytes | It closes in any case | `ConnectionTest` |
| Ratis closes nothing when the leader's event thread dies | The leader sent heartbeats and never committed again | A thread group's handler stops the member, which rejoins | `VoterRecoveryTest` |
| Ratis's log writer catches `Exception` only, and has no timeout | The same after an `OutOfMemoryError` or on a hanging disk, since a commit needs the leader's own flush | A member whose log writes nothing for 45 s stops | `VoterRecoveryTest` |
| Netty rethrows an `Error` from its I/O loop, which ends the thread | A node that outlived an exhausted heap lost that thread's sockets, perhaps its listener | The loop restarts | `EventLoopsTest` |
| A probe whose sending threw stayed pending | The node was down until the leader changed | It is repeated after two timeouts | `FaultToleranceTest` |
| On a delayed link, a request overtook the handshake's last message | Under `SLOW_LINKS` no new connection opened, so the harness tested a cut instead | The proof goes first | `NettyEndpointTest` |
| A connection that timed out while connecting kept its socket | One more socket per attempt and route, until the kernel gave up | It closes the socket | `ConnectionTest` |
| A part above the size limit of a call was reported as a failed link | Healthy machines were excluded, for up to 100 attempts | It fails the job with `TOO_LARGE` | `ArtifactWriterTest` |

One change has no test, since a test cannot make a thread fail to start: the scheduler now gives an attempt its slot
only after its thread has started.

Five of these have one cause. A node is meant to survive a job that exhausts the heap, but any thread can receive that
error, and both libraries assume that the process then ends. Ending it (`-XX:+ExitOnOutOfMemoryError`) would be simpler,
but one oversized job would then stop all nodes at once, and a local cluster has no supervisor.

For unreadable copies, unlisting at the first I/O error was rejected: a short lack of file descriptors on three holders
would fail a job with `DATA_LOST`. For the ids, a cluster id in each checksum was rejected: it does not cover restored
voters, and a node learns that id only after it has opened its store.

## A fix that lost data

The new rule for artifact ids changed what an existing entry does, under the same format version. A cluster of 64
machines was restarted from the build before it to the build after it. The replay allocated other ids, refused every
`commit_step` as a conflict, and an acknowledged snapshot and 11 jobs vanished without an error. No test restarted a
cluster with another build, and the review had treated the format as the encoding alone.

| Option | Verdict |
|---|---|
| The leader chooses the id, and the entry records it | Covers ids only. Job numbers, queue limits and every refusal are derived too |
| A stored log of all command types, with each outcome and the final snapshot | Chosen (`CatalogReplayTest`). It fails in the build that makes the change, for the paths that the log takes |
| The commit of an id that was never allocated stops the replay | Chosen. It turns this very case into an error, with the log unchanged |
| A digest of the state in each entry | Would detect every divergence, but the leader does not know the state at an entry while earlier ones are in flight |

No format had been released, so the version stays 1, and logs from before the change are refused by the third rule.
No upgrade between two releases has been run.

## Drains

The rule that five machines must remain counted dead ones, so a mistyped id could drain a live node of five, and a drain
cannot be undone. The leader now refuses that (`AdmissionTest`). The check is not in the catalog, which does not know
liveness.

## Assumptions that held

- Ratis flushes synchronously by default, and commits at most its own flush index.
- It calls `pause` after the last chunk of a snapshot and before it publishes the file, which is where we sync it.
- It applies a configuration entry before it reports the leader as ready, so `startLeading` gets the right term.
- A reply travels through the pending request, so the retry cache's expiry of 1 s loses none.
- It ignores an I/O error of a truncation. The next write then fails an assertion, which closes the server.
- Reads use our own ReadIndex, which proves the term after the call began.
- Every Netty buffer is released or handed to a write, and writes stop while a socket is not writable. Only the
  link fault file, a test aid, is read on an I/O thread.
- Both TLS ends use the pinned certificate; the handshake's HMAC authenticates the connecting side.

## Design

`duplicates` finds only constructors and delegating methods of equal shape in these modules, and no method is unused.

- `ScalingRules` holds the 256-node threshold and the timeout rule for shared processors, each of which stood twice.
  The gradual decrease moved from `Membership` to `TimeoutScale`, and has a test.
- `FrameRouter` decides once per peer, and then reads the decision without a lock. The gain was not measured.
- A connection that dies silently is tested through a proxy that answers the next write with a reset. The test covers
  `retireConnections`, not the step driver's call of it.
- `BlobKeeper` is now `ReplicaHost`, beside `StepHost`; a few everyday words in names were replaced.

## Fault campaigns

`bin/fault-test` with 12 clients, on one shared host with a load average near 100:

| Seed | Build | Faults | Violations |
|---|---|---|---|
| 8101 | All fixes but those for Ratis, the replay and drains | 132 | 0 |
| 8102 | With the fixes for Ratis | 96 | 0 |
| 8103 | All fixes | 84 | 0 |

No log shows the Ratis watchdog or an unreadable copy. So neither raised a false alarm, and only their own tests cover them.

## Left alone

| Finding | Reason |
|---|---|
| The launcher still passes `--timeout-scale`, though from the shared rule | Nodes that report their real host would not replace it: Ratis's election timeout and the disk thread count are fixed before any leader exists. The leader would also double the value that 1,000 nodes were measured with |
| `LocalWorkers` and `SimulatedNetwork` serve only tests, but are in `transport` | They need its package-private types, and its own tests use them, so `test-support` would make a cycle |
| Blobs, consensus files and `node.json` each frame their own CRC-32C | They need range reads, a binary body and readable text; the shared part is three lines |
| `SharedContent` has its own LRU map of futures | About 15 lines; `control` does not otherwise need Caffeine |
| A hanging blob disk gives no I/O error | Its copies stay listed. Reads fall back after the call's timeout only if they are remote |
| A drained node stays in the status | Forgetting it needs a new command; reusing its address replaces it |
| An earlier cluster's blobs are never collected | Only a tombstone deletes data. Empty the directory before reusing it |
| A node whose fetch of the node list failed keeps the old list until the next change | A read that fails asks the leader anyway |
