# Stale voters formed a second cluster

**Found by** the developer of voter recovery, who listed it as a limit.

**Symptom.** Reproduced with five processes: all stop, the first one's directory is put back to what `cluster init` left, and it starts alone. It led a cluster without snapshots.

**Cause.** A bootstrap, and the recovery of a log with one voter, went ahead if nobody objected. Only nodes with a log could object.

**Fix.** A node that would be the only voter waits for other nodes (`RecoveryRules.checkSoleVoter`); a forming cluster accepts no work without them anyway. Every
surveyed node also names the voters that it remembers, which stops a bootstrap and leads any survey to the current voters. While a voter refuses, other nodes contact their seeds.
Damage to a stopped voter's last segment [is no longer a rollback](bug-raft-damage.md).

**Test.** `VoterDiskFaultTest.diskFromTheBootstrapFormsNoSecondCluster`.

**What failed.** Counting only seeds: a cluster whose other seeds start later no longer formed, which `VoterLossTest` showed.

**Still open.** A, B and C have logs with the voters A to E, C's rolled back, and reach no current voter. Their disks and messages are exactly those of a cluster that lost D and E and never changed
its voters, which must recover without an operator. No rule on these inputs can do both. `threeObsoleteVotersThatReachNobodyFormNoSecondCluster` is expected to fail.
A reachable worker could tell the cases apart only if it stored the log position of its list of voters; without that, an outdated list would block a valid recovery.

**Cost.** The first node of a new cluster leads only once others run. Surveys have one more field, which earlier nodes ignore.
