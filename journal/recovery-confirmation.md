# Recovery that does not guess, and a rebuild that makes a new cluster

## Problem

[One old volume](bugs/old-volume-beside-absent-voters.md) beside two absent voters lost a load, and [three former voters](bugs/former-voters-second-cluster.md)
formed a second cluster. [An earlier entry](bugs/stale-voters.md) proves that no rule can tell either from two lost machines, yet the cluster decided after 10 s.
Around that guess had grown a detection of copies by file times, generations ordered by the clock, promises and witnesses of rebuilds, and a leader that stopped
at any conflict. Ten known issues came from them, most because a rebuilt catalog kept the cluster's id, so that two histories needed an order.

## The rule

A commit is on a majority, and one disk may have forgotten it. So the logs of a recovery must intersect every majority twice (four of five), or once in a process
that wrote the log itself (three of five), or all voters must respond. Otherwise an operator decides.

| Option | Verdict |
|---|---|
| Wait 10 minutes instead of 10 s | Still a guess: a rack that is down for an hour loses the same commit |
| Count only running Raft servers as having kept running | The seal stops them, and so does the repair of a damaged log. Two losses and one damaged file would need an operator. A report therefore names the logs that its process wrote |
| Store the confirmation on the voters | It would need an expiry, and a rollback could bring it back. It is instead an argument of one call, with an id that hashes the best log's position and the absent voters |
| Check only the new members during a change of voters | The model loses a commit (`NO_JOINT_CHECK`). Both member lists are checked |
| Count an unreadable log as a response | A read error can end, like an absence. It counts as absent |

A confirmed recovery skips 1,000 terms and a random number of generations, since the lost history may have used the next ones. That broke `LostPromiseTest`:
a deleted promise was assumed to be at most 1,000 generations ahead. The assumed bound is now 1,000 times the largest jump.

## A voter returns with a lost commit

The leader used to refuse everything, so a stale minority stopped a healthy majority. Now the voter sets its log aside under a name that marks it as unreported,
commits a notice that suspends garbage collection, and then renames the log. It collects no garbage itself until it has compared its logs with a leader's: the leader's tombstones
include the attempt that the lost commit completed, and registration can be faster than that comparison.
On a busy host, `OldDiskTest` showed that the leader's deletion of surplus copies can be faster too, so the node also refuses that. Refusing only until the report was not enough:
a request from before the report could still run after it. A node that has reported therefore asks the leader whether the suspension lasts.

This opened a way to destroy a healthy cluster: after a false confirmation, the minority has the later generation, and each of the majority's voters would set its log aside in turn.
A history is therefore ignored if a majority of some configuration has a commit that it lacks, and a node that a leader probes refuses a term that is 1,000 higher.

## Rebuild

| Option | Verdict |
|---|---|
| Wholly offline, on one directory | The operator would compare the logs of all machines by hand, and the released procedure would break |
| Online, and an `adopt` call for late nodes | A copy beside its original would reach the original's voters before the command |
| **Detach, online for the responding nodes and offline for the others** | Chosen. A detached node keeps its disk id and blobs, forgets its cluster, and marks its logs as usable only by a rebuild. One mechanism serves late nodes and copies |
| Keep the lossless rebuild, for a majority of intact logs | Without file times, backups pass as current, and revoked tokens would return silently. Every rebuild now suspends and revokes |

At first an online detachment only cleared the cluster id. In a test, the source was stopped before it had registered again, and then registered with the former voters.
The detachment now carries the new id. The credentials stay, so calls to the leader carry the cluster's id: a node that was cut off during a rebuild would otherwise read the new catalog, and delete by its tombstones.
`LeaderVerifier`, which surveyed the voters before a node accepted a lower term, became one call: a leader whose quorum confirms a lower term must have another history.

## An independent attempt to break it

On real processes, once each. It lost acknowledged jobs through [swapped addresses](bugs/moved-logs-beside-old-disk.md) and through [a second confirmation](bugs/restart-undoes-second-confirmation.md), each beside one old disk.
Two known issues remain. Four voters that missed a rebuild continued the old cluster. And after a false confirmation of three former voters beside a paused majority, two of its voters followed the
minority's leader, since no probe had reached them; they then remembered a later leader, whose overruled voters count as absent, so a restart elected none. These held:

- One old disk beside two absent voters, also with the logs of 13cda3d7; the report and the kept files after a confirmation; the manual's steps back to the retained logs.
- Six concurrent confirmations with one id, and that id during the next outage; a missing, empty or earlier `suspension_id`.
- Three former voters beside a paused majority, its return, and a full restart.
- Two voters that swap addresses and swap back; five refused copies that are detached and rebuilt; two and three old voters beside a rebuilt cluster.
- 80 races of nested exports, eight of them with a paused leader: exactly one completed each time.

## Model check

The model now allows one rolled-back and one wiped disk beside any number of absent voters, and an operator who confirms only within two failures. It also requires a recovery without an operator
after one failure, when all voters respond, or when the others have kept running.

| Schedule | ARRC | MRR | MDR | CRC | CEC |
|---|---|---|---|---|---|
| States, no violation | 60,550 | 56,567 | 5,784 | 116,962 | 114,932 |

Random walks refuted that requirement as first written: during a change of voters, the responding ones may include the new member, which says nothing about
the previous majority. The status counts at most four voters then, so the requirement now excludes a change in progress.

A search with `-Dmodel.walkCount=10000` found a lost commit: [a delayed installation](bugs/installation-under-another-seal.md).

Removing any of ten rules loses a commit. Four are new: the confirmation, the check for a restart, the seal id, and the check of the previous members.
Rebuilds, unwritable voters and the return of a lost commit are outside the model, and tested on Ratis in `AbsentVoterTest` and `LogRebuilderTest`.
