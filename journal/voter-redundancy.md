# Voters that count, large catalogs and the last resort

## Problem

`redundancy full` counted the addresses in the leader's configuration. Four faults were reproduced on real processes of
68553c8, one run each:

| Fault | Outcome |
|---|---|
| `raft/` deleted under a follower; 8 s later the leader and another voter wiped (7 nodes) | Five voters were shown throughout; then no leader |
| A voter killed, the status polled until five were up, two more wiped (7 nodes) | No leader: the five were five of six |
| One byte of `identity` and `node.json` changed on every voter; a restart 20 s later | No leader |
| 6,800 jobs of 500 depots (a snapshot of 268 MB and 10 MB of log), restarted on 3 GiB nodes | "recovering generation" 2, 3, 4 and 5 within 50 s |

## Damage under a running voter

| Option | Verdict |
|---|---|
| Check the files before each acknowledgement | Not built. Damage just before an acknowledgement is no worse than damage just after it, so this buys nothing for a system call or a read per entry. |
| A periodic scrub alone | Leaves a window in which the status is wrong. |
| Stop a damaged member and let it rejoin empty | Dropped on paper. Damage on three voters would stop a cluster that has the whole catalog in five heaps, which is worse than not noticing. |
| Take a new snapshot in place | Repairs neither a deleted directory nor a segment that Ratis holds open. |
| **Scrub periodically and on each status; stop the member and write its log again from memory** | Chosen. Every damage then becomes a restart with an intact disk, which the model check already covers. |

A stopped log is only ever summarized or replayed whole, so a snapshot that includes the uncommitted entries is equivalent
to it, provided that the commit position is stored beside it. That avoids writing Ratis segments. A check compares inode,
size and change time, and rereads only what changed. Segments shrank from 8 to 1 MiB to bound the reread of the open one.

The first scrubber **deleted live segments**: `LogSegmentPath.matchLogSegment` removes an empty open segment as a side effect,
and a running server creates one before it writes the header. An old test found this by accident, because the dangling
links with which it provokes a write failure disappeared.

`credentials.json` has no checksum, and editing it is the documented way to replace the root token. Restoring every change
would silently undo that; restoring only unparsable files would miss most flipped bits. The scrubber treats a generated
secret that keeps its first or last third as damaged.

## The moment of a replacement

| Option | Verdict |
|---|---|
| Remove the dead voter first | With two dead, commits would be on only two machines for a while. |
| Let a recovery accept three logs of six | Safe, but the new generation still needs four votes. |
| A new field in the status | Released clients and scripts count `voter` flags. |
| **Add first, and list at most four live voters until all five have stored the final configuration** | Chosen. A move between live voters tolerates two losses at every step, so a change may start right after a full status. |

## Large catalogs

The limit of one message was only the first cause. The coordinator also held the node's monitor while it replayed, so it
looked absent to surveys, and after 8.6 s the next voter sealed a higher generation: any replay longer than that livelocks.
Surveys now report a replay, and the others wait for it. The state goes straight from `saveSnapshot` to the sealed voters'
files, so the coordinator needs no disk for a copy. The 6,800-job cluster then started on 512 MiB nodes in its first generation.

## Last resort

| Option | Verdict |
|---|---|
| An offline command that rewrites one directory, like etcd's `--force-new-cluster` | The operator must pick the best log, and nothing stops its use beside a live cluster. |
| **A request to any running node: survey, seal, and start a generation with one voter** | Chosen. It reuses the recovery, and the usual growth from one voter restores the rest. |

The lost voters may have used later generations, terms and job ids. A rebuild skips 1,000 generations and terms, which also
gives artifacts a new range of ids, and a million job ids. A former voter that returns with lost commits does not stop the
cluster with `DATA_LOST`, since the operator has accepted that loss; it sets its log aside and warns.

## Checks

The first three faults of the table no longer lose the catalog. In 16 further rounds on seven real processes, a client committed
continuously while one fault was injected: a deleted `raft/` on one voter or on all five, a rollback, one deleted or changed
file, or a kill. As soon as the status showed five voters, two others were wiped, in seven rounds with a restart of the rest.
No acknowledged commit was lost. A campaign of 12 faults had no violation, and the scrubber fired only on the three lost logs.
