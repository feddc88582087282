# Stale voters formed a second cluster

**Found by** the developer of voter recovery, who listed it as a limit.

**Symptom.** Reproduced with five processes: all stop, the first one's directory is put back to what `cluster init` left, and it starts alone. It led a cluster without snapshots.

**Cause.** A bootstrap, and the recovery of a log with one voter, went ahead if nobody objected. Only nodes with a log could object.

**Fix.** A node that would be the only voter waits for other nodes (`RecoveryRules.checkSoleVoter`); a forming cluster accepts no work without them anyway. Every
surveyed node also names the voters that it remembers, which stops a bootstrap and leads any survey to the current voters. While a voter refuses, other nodes contact their seeds.
Damage to a stopped voter's last segment [is no longer a rollback](raft-damage.md).

**Test.** `VoterDiskFaultTest.diskFromTheBootstrapFormsNoSecondCluster`.

**What failed.** Counting only seeds: a cluster whose other seeds start later no longer formed, which `VoterLossTest` showed.

**Cost.** The first node of a new cluster leads only once others run. Surveys have one more field, which earlier nodes ignore.

## Three obsolete voters

A, B and C have logs with the voters A to E, C's rolled back, and reach no current voter. The contents of their disks are those of a cluster that lost D and E, which must recover without an operator.

**Fix.** The file system tells the cases apart: a restored file is a new file. A member stores the creation time of its `identity`, and a log with another one is a copy. While a voter is absent,
a majority of original logs is needed. `cluster rebuild` then starts suspended. The same rule keeps a restored disk beside two absent voters from forgetting commits.

**Tests.** `VoterDiskFaultTest.threeObsoleteVotersThatReachNobodyFormNoSecondCluster`, and `restoredLogDoesNotCountWhileVotersAreAbsent` and `recoversFromCopiesOfAllDisks` in `VoterRecoveryTest`.
`forgottenCommitStopsTheClusterUntilItsLogIsDeleted` needs a rollback that goes unnoticed, and now simulates a volume snapshot.

**Cost.** One more file and two syncs per new log. A cluster with three or more copied logs waits for all five voters, or for `cluster rebuild`, even if the copies are current.

| Considered | Why not |
|---|---|
| The inode's change time, which also shows an overwrite in place | `chown` and backups by hard links change it on intact logs, which would block a recovery after two losses |
| The inode number | It is reused, and some file systems change it at each mount |
| The voters that a worker remembers, with their log position | It helps only if such a worker responds |

**Still open.** A volume snapshot restores the creation times too. Take two runs that are equal until A and B stop. In the first, C stops too, and D and E are destroyed. In the second, the others go on,
stop later, and C's volume is put back. A, B and C then start with the same bytes and metadata, and get the same messages, so they act alike in both. The first run requires a leader, and the second forbids one.
Only a counter outside the disks, or giving up the recovery from three logs, would help. `threeObsoleteVotersWithARolledBackVolumeFormNoSecondCluster` is expected to fail.
