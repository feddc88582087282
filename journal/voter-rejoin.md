# Voters that restart with old or empty disks

## Problem

Raft assumes that a disk forgets nothing. A voter with a rolled-back disk can vote twice, or help elect a leader that
lacks an acknowledged entry. The promise is to survive two such disks, also when every machine restarts at once.

## Options

| Option | Verdict |
|---|---|
| Reopen the log after a restart, as stock Ratis does | Loses a commit with one rolled-back disk. The model finds it in three steps (`NO_GATE`). |
| Survey, copy the best log's files to the others, raise all terms, reopen (the starting design) | Not built. It edits Ratis's files in place, needs its own agreement between competing coordinators, and a survey does not stop live voters from committing behind its back. |
| Every rejoin is a full recovery | Not built. One protocol only, but each restart of a follower would cost a fail-over. |
| **New id under a leader; otherwise one Paxos round that starts a new Raft group** | Chosen. No log is ever reopened, so the gate is a single rule, and "two live voters without a quorum" is no special case: the seal stops them. |

The joining voter needs no proof of a leader. The leader drives the swap, a deposed leader cannot commit it, and the old
log stays until it has committed. `RecoveryRules` holds the decisions.

Two corrections were made on paper, before any code:

- A sealed node may join a leader that is still alive, so its report can go stale. Honoring the promise forever would
  strand the node after a failed recovery. The coordinator instead surveys a second time (`NO_SECOND_SURVEY` shows the
  loss without it).
- Fresh ids for each generation deadlock when the install reaches only some nodes: nobody else counts as a member of the
  best log. Ids are therefore kept across generations.

## Model check

`RecoveryModelTest` runs the real `RecoveryRules` against an abstract Raft with five voters and a spare. In every state
it checks each permitted survey: the chosen log has all commits, and recovery is not refused with two failures or fewer.
A schedule is a sequence of step kinds, each optional, with all outcomes: **A**ppend, **E**lect, change **M**embers (to
any stage of the swap), **R**estart (intact, empty or any earlier disk), **D**elete, **S**eal one node, re**C**over.

| Schedule | ARRC | MRR | MDR | CRC | CEC | SMC | MRC |
|---|---|---|---|---|---|---|---|
| States, no violation | 27,563 | 56,567 | 6,255 | 79,872 | 114,932 | 154,762 | 436,046 |

MER did not finish in 290 s. 40,000 random walks of 60 steps found no violation. Removing any of six rules (gate, best
log, majority, stopping at the seal, second survey, stored promise) makes the search find a lost commit.

The search is bounded, and it tries only minimal quorums and the largest one. Timeouts, the growth from one voter and the
code around the rules are outside it. It found no bug in the rules; its two counterexamples were errors of the model (a
commit counter that ignored log content, and a stale disk counted as current after a delayed install).

## Bugs found on real Ratis 3.3.1

`RandomFaultTest` kills, cuts, rolls back, wipes and changes voters under load. Its kills close files cleanly, so it does
not test fsync. About 400 runs with 1,800 recoveries, spread over the fixes below, lost no acknowledged command. Three
of them timed out in a change of voters. The 39 runs after the last fix all passed, which is too few to show that the
rarest of those hangs is gone.

| Found by | Bug | Fix |
|---|---|---|
| Restart test | Ratis formats a directory without `raft-meta`, which deleted a generation's first snapshot. Tests with a running majority all passed. | Format first; refuse to start without the snapshot. |
| Fault test | A leader checks for a quorum only when its event queue is idle. Under load it stayed for about 16 s, until 4,096 requests were pending. | Own check every 150 ms. |
| Fault test | A leader that commits its own removal deadlocks with a concurrent request. | Transfer leadership instead. |
| Fault test | A change whose new member dies is also abandoned only when idle, and blocks all later ones. | Queue the check after each failed call. |
| Fault test | A first snapshot sent to a member that already has entries crashes its log writer. | Stage only empty members. |
| Fault test | Once in 122 seeds a change stayed pending with no sender for its new member. The cause is not confirmed; a sender that fails while staging is never restarted. | Step down after a timeout. |
| Fault test | A leader's request semaphore went negative once, which closed the server. | None: it rejoins like a restarted voter. |
| Source | A linearizable read sends no heartbeat if the commit index is unchanged. | First an empty entry per read; now a round of probes, without a write. |
| Source | A leader elected during joint consensus drops the old configuration at once. | Change one voter at a time. |
| Source | A granted pre-vote resets the election timer, so a candidate that receives nothing delays the others. | Probe before asking for a vote. |
| Source | No heartbeat passes a pending append, so slow disks depose the leader. | Probe while an append is pending. |
| Source | New segments and received snapshots are not synced. | `StorageSync`. |

## Timing

Six JVMs on loopback with the default settings and no class cache, on a shared 32-core host at a load average above 30.
A client committed continuously. Times run from the fault, or from the start of the processes, to the next acknowledgement.

| Event | Time |
|---|---|
| Leader killed (6 times) | 1.43, 1.56, 1.60, 1.60, 1.78, 2.01 s |
| Leader paused for 66 s | 1.39 s; no further election; it voted again after resuming |
| All five restarted (twice) | 2.2, 2.6 s |
| All restarted, two wiped | 4.4 s |
| Three of five restarted | 12.5 s |
| First leader to five voters, one at a time | 3.2, 3.3, 5.4 s |

Growth was dominated by class loading on each new voter: over 1 s to start Ratis, in parallel, and about 0.3 s for its
first snapshot, in sequence. A single voter now adds the other four in one change. That took 2.4, 3.4 and 3.4 s, but at
twice the host load, so its gain is unmeasured. A node that is not a voter loaded no Ratis class.

[Voters that count](voter-redundancy.md) continues this with damage under running voters, large catalogs and the last resort.
