# Fault testing on real processes

**Problem.** The modules' own fault tests run in one JVM, on an in-memory network, without the client or a failing
disk. The harness of [docs/testing.md](../docs/testing.md) runs the whole product. All runs below shared a 32-core
host with builds and benchmarks (load average 15 to 120), so their times mean little.

## Design
- **The checker reads only the history.** Exports are recorded as two hashes: one ignores the order of lines and is
  compared with the oracle, the other is compared between reads.
- **Redundancy is checked on the disks.** `under_replicated_count` is 0 until the scrubber has found damage, so a
  round also waits until each damaged blob has three intact files, or none. This found bug 3.
- **A full disk is `prlimit --fsize=0`.** Replacing the blob directory by a file came first, and never touches the
  Raft log: 444 faults passed with bugs 5 and 6 present. A limit on the process needs no mount and hits every write.

## Bugs found
Each has a regression test. Those of 1, 2 and 6 were also run without the fix, and failed.

| | Symptom | Cause | Fix |
|---|---|---|---|
| 1 | A load failed with `INPUT_LOST` ten times in 1.5 s | After a restart of the cluster the client suspected every node but an excluded one, and uploaded there | Nodes reported `up` are no longer suspected |
| 2 | A successful delete returned `NOT_FOUND` | `HttpURLConnection` resent the request to the dead node, so the client saw only a refused connection | A refusal counts as "not executed" only on the first connect |
| 3 | Files of deleted artifacts stayed forever | Garbage collection used the listing, which omits lost and damaged copies | It lists the directory |
| 4 | An export of a lost part reported "no node is reachable" | The CSV header started the HTTP response | The header is buffered |
| 5 | The cluster lost its leader for good after several full disks | After a failed write a Ratis leader closes its log but not its server | The member stops and rejoins under a new id |
| 6 | **Commits were acknowledged while only the leader stored them** | A Ratis follower keeps a failed entry in its cache and acknowledges the retry. Four followers' log files were unchanged for 20 to 100 s while jobs committed | `notifyLogFailed` closes the member's RPC before the append fails |
| 7 | A load failed after ten uploads in 290 s | Behind index builds a load waited about 30 s in the queue, and a holder of its input failed meanwhile each time | 100 attempts, like a step |

Wrong guess: bug 5 looked like the whole story, and its first regression test passed. The same seed then stalled
again, and the modification times of the log files showed bug 6.

The fix of 7 treats the symptom. Uploads still have one copy, and a load still waits behind index builds: with a
fault every 4 s the median load took 10 to 16 s, against 2 s before the index existed.

Two defects were the harness's. A client that had never reached the cluster failed at once during a restart of all
nodes, as documented; clients now connect first. And no job had more than one wave, since 200 sources fit in one;
a client now runs jobs of 2,100 sources.

## Runs
40 clients and all kinds unless noted. A run without a verdict was stopped by hand.

| Code | Seeds | Faults | Result |
|---|---|---|---|
| 694298f | 1, 2, 3, 4 | 18, 54, 90, 84 | Bugs 1 to 4; seed 2 stopped; seed 4 clean |
| db0aa20 | 5, 6, 7, 8 | 114, 108, 108, 114 | No violation; no index and no `FULL_DISK` yet |
| db0aa20 with the fix of 4 | 9 (20 clients) | 35 | Stopped to free the host |
| the same | 10 (`FULL_DISK` only, 20 clients) | 40 | Stalled: bug 5 |
| 8fbde8a with the fix of 5 | 10, as above | 34 | Stalled: bug 6 |
| 8fbde8a, with the index | 11, 12, 13 | 114, 132, 114 | Bug 7 with seed 11 |
| de4af61 with the fixes of 6 and 7 | 10, as above; 16 (full disks and restarts, 20 clients) | 72, 54 | No violation |
| 436e7fa | 18; 1 (6 clients, pinned to two cores) | 66, 12 | No violation |
| cebe95e | 21, 22, 23, 24 | 203, 198, 168, 185 | **No violation** |
| 1d659ac with the multi-wave client | 25, 26 (6 clients) | 54, 66 | **No violation** |

## The final campaign
The last two rows: 874 faults and 90,253 events, with one and two threads per node. The product code of the two
commits differs only in the client's export downloader.

| Kind | Count | Kind | Count |
|---|---|---|---|
| `RESTART` | 55 | `PAUSE` | 54 |
| `RESTART_OLD_DISK` | 55 | `SLOW_LINKS` | 56 |
| `RESTART_EMPTY_DISK` | 55 | `ONE_WAY_CUT` | 54 |
| `RESTART_CORRUPTED_DISK` | 57 | `PAIR_CUT` | 52 |
| `DAMAGED_BLOBS` | 56 | `ISOLATION` | 56 |
| `DELETED_BLOBS` | 56 | `ADD_AND_DRAIN` | 53 |
| `UNWRITABLE_BLOBS` | 54 | `CLUSTER_RESTART` | 55 |
| `FULL_DISK` | 53 | `CLUSTER_RESTART_OLD_DISKS` | 53 |

- All 1,466 loads succeeded. Of 6,187 acknowledged queries, 5,873 completed and 314 were cancelled on request.
- 244 complete jobs had a step restarted. Only 48 had several waves, all with seeds 25 and 26.
- 11,128 exports and 8,391 distances matched the oracles. 367 submissions were refused as `BUSY`.
- After the excess loss, 290 exports were exact, 345 were `UNAVAILABLE`, and 9 were of jobs that were not complete.
- Redundancy returned at most 20 s after the end of a round.
- **Loads can be very slow under continuous faults.** The medians were 1 to 12 s, but the slowest loads of seeds 21
  and 23 took 505 and 417 s. Repeated uploads and the build queue are the likely causes; this was not investigated.

## Faults that wait for their moment

The campaigns above never found two ways to lose the catalog, because they strike at random times and each weak moment is short or
needs a prior fault. Three kinds now wait for a condition: `redundancy full` after a lost log, the same after a voter's loss, and the first
copy of a move. A fourth deletes a running node's log, and a fifth keeps hundreds of depot runs before a restart of all nodes.

The two waits for the status were tried on builds from before their fixes, since a check that cannot fail proves nothing:

| Build | Kinds | Faults | Result |
|---|---|---|---|
| Before any change to the voters' checks | `LOSS_AFTER_LOST_LOG` | 1 | No leader within 3 minutes |
| Before the status listed only verified voters | `LOSS_AFTER_VOTER_CHANGE` | 1 | No leader within 3 minutes |
| With verified voters and placement groups | The three voter kinds, seed 4 | 18 | No violation |
| The same | `LOSS_DURING_MOVE`, seed 2 | 18 | No violation |
| The same | All 21 kinds, seed 3 | 60 | No violation |
| With paged lists too | All 21 kinds, seed 7 | 54 | No violation |

The history records whether the old holder was still draining when a move was interrupted. The move has no such control: it found no
defect in either placement design. The default growth, about 5,000 jobs per campaign, tests restarts of a changing catalog; its limits
are measured by a benchmark.
