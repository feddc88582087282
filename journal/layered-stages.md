# Layered stages, small stages and shared copies

**Problem.** At full size, a what-if that writes 9 MB spent 13 s in its derivation and 13 s in its index build. Every worker took part, every shared part was named by a worker and read by
its three holders, and one build ran at a time. [The formats](stored-formats.md#layers-numbering-placement-and-sharing) give a snapshot several layers. This entry is about the control plane's side.

## Committing layers

| Planned | Built | Why |
|---|---|---|
| `open_layered_stage` | `open_stage` with `layers` in its plan | Earlier entries have no such field, so they replay unchanged |
| `attach_conversion` | The output `CONVERSION` of `commit_layered_stage` | A second entry would leave a committed conversion that no snapshot owns |
| A stage's output overrides the part counts | A layer has the plan's count, or its highest written part | No program needed more |
| A second derivation waits for a conversion | The first to commit is attached | Conversions of one priority already take turns |

A load's later layers are described against the table as its longest layer extends it. That holds only for a table that no other stage can extend, so all other stages name the nodes of each part beyond the table.

## The leader's cost of a small stage

A catalog with 100 nodes, a snapshot of 8,192 cells in 32,768 parts, and 300 what-ifs of two cells. Thread CPU in ms on a busy 2.8 GHz Xeon: medians of the first nine stages, and of the last 100.

| Step | First | Last |
|---|---|---|
| Apply `open_stage` | 1.4 | 0.4 |
| Encode; decode the assignment | 1.7; 2.1 | 0.7; 0.4 |
| Describe; apply the commit, of 476 bytes | 3.0; 4.4 | 0.5; 1.6 |
| Totals of the disk budget | 0.9 | 0.5 |
| **Removed:** encode; decode the placement table, 100 KB, which was part of each new snapshot's inputs | 10.2; 11.1 | 4.8; 4.9 |

The commit still visits every part, twice. Merging runs would save about 2 ms, so it was not written.

## Small stages

The plan was tasks only. A derivation learns which cells it writes while it runs, though, and a task declares its parts. So a **scope** restricts either kind of stage. A collective one
writes its copies to the table's nodes whether or not they take part. A task stage cannot, since its coordinator learns about copies from their holders' reports; its scope has the holders, and spare machines up to 2f + 1.

The scheduler learns a stage's scope only from its plan. An unplanned stage therefore counts as small, and one that turns out to need all nodes waits for one of their slots.

## Confirming shared copies

| Option | Consequence after the loss of a machine |
|---|---|
| Each holder reads its copy, and a short part is written again, as before | Every what-if reads the whole base, and copies 3/n of it under its own id |
| Wait for the reconciler | 10 s of replacement delay, then whole groups with all their results |
| Move the groups at once | Still all results, and a restart of one node moves 3/n of the data |
| **Copy only the short shared blobs, as exceptions of their origins** (`move_blobs`) | The first what-if pays for 3/n of the snapshot and its index, and later ones nothing |

- The inventories alone are not enough: a machine that died a second ago still counts as live. All nodes are probed when the stage opens, and the answers are due at its commit, so a healthy cluster waits for nothing. A stage of over a second probes again.
- Until `move_blobs` is applied, a new copy is surplus. The reconciler plans no deletion meanwhile, and the copy's epoch fences those that it had planned.
- The guess was that an index needs no confirmation, since it can be built again. `SharedPartCopiesTest` promises that it survives, and results refer to it, so it is confirmed too.
  That test also makes the base's copies impossible to restore, so the leader still writes a part again as the last resort.

## Lost copies of a task stage

After the loss of the leader and one more of 40 machines, a depot run wrote 9,559 parts again, although those machines held 15% of them. The code had three causes:

1. A new leader asked for rewrites before all nodes had answered its first poll, when the parts of each silent writer seemed to lack one. It now waits for each answer or its timeout.
2. A rewrite sent all three copies, and each holder read its own from the device to compare it. It now names the holders, and sends only what is missing.
3. A node was late after a fixed 0.3 s, which the rewrites themselves exceeded. The tolerance now grows by four times the median delay, which one lost machine does not change.

In `TaskStageTest`, six nodes lose the leader and one more, with 40 copies. The stage then sent 107 writes before these changes and 49 after, one run each; 9 of them are the last part, the manifest and the job's details.
The run on 40 machines was not repeated.

## Measured on eight nodes

`bin/benchmark day --seed 29 --nodes 8`, on a 32-core AMD EPYC virtual machine whose host was contended; its processors waited between 0.1 and 2.4 times as long as they ran. Commits 5cd1cb48 and d078c06c alternated.
The later one also has the new derivation and index build, so these are not the gains of this entry alone.

| `--scale 12 --one-at-a-time`, median of 36 in ms, three runs | 5cd1cb48 | d078c06c |
|---|---|---|
| Derivation | 534, 227, 173 | 243, 108, 147 |
| Index | 251, 100, 87 | 263, 112, 149 |
| Upload, derivation and index | 905, 380, 308 | 605, 262, 346 |

The noise exceeds the difference. In the quieter runs a nearly empty task stage takes 36 to 50 ms, against 45 to 80: about 10 to open it, 2 to confirm it, and 10 to 20 for its manifest and its commit.
The guess was that polls hide tens of milliseconds in a stage. None does: each wait ends at its event. The client waits 50 to 90 ms longer than the stage, for the submission and the reply, which was not profiled.
Submissions now list the nodes without a round of the log and a count of all copies, which they did two or three times.

With `--scale 23 --rate 30 --kill worker`, the shared copies were restored twice per run, for 170 parts in all: in 0.07 and 0.10 s on the quieter host, and in 0.40 and 0.45 s on the busier one.
Local what-ifs after the kill took 1.3 to 3.0 s and 4.8 to 14.8 s, against 1.6 to 4.9 s and 3.5 to 6.7 s before it. A third run exceeded its time limit. Scale 26 and a silent machine were not measured.
