# A copy of a node joined its original's cluster

- **Found by** a trial of a restore: copies of all data directories were started on new ports, beside the live cluster.
- **Symptom.** They found the live voters in `node.json`, and served the live catalog. When one original stopped, its copy took the node id and the vote, and the original was refused.
- **Cause.** A copy was refused only while its original responded, since a moved node looks the same. A refused node still forwarded requests.
- **Fix.** Nothing tells a move from a copy, so the operator says it. `NodeRegistrar` binds a disk to its address; another address needs `--moved-from` with the old one, which cannot match a second time.
  A process at the same address must be the one that the address reaches. A copy exits, and no node calls the leader before it has registered. A rebuild releases all addresses once.
  That replaces the check of the original's liveness, its wait after an election, and the separate call for a repeated registration.
- **Rejected.** Storing the address in `node.json`: backups from earlier releases lack it, so the leader would need this rule too.
- **Test.** `CopiedDisksTest.copyExitsWithoutServingUnlessTheOperatorHasMovedTheNode`, `ReplacedNodeTest`.
- **Cost.** A move needs an option, and a restart one call back to the node. A copy that reaches no leader keeps waiting for one, and serves no catalog meanwhile.
- **A race in the test** (1 of 16 runs). It copied disks within a second of the cluster's formation, when some `node.json` named only the first voter, and then killed that voter. Those copies waited, as they should.
  A node now stores a new list of voters with the probe that brings it, instead of up to a second later, and the test waits for that before it copies.
