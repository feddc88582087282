# A rolling restart from fe5e171 failed accepted loads

**Found by** the independent testers of the operator's tools and of the clients.

**Symptom.** In a cluster with nodes of both builds, 21 of 28 accepted loads failed with internal errors, and one token creation stopped the old voters.

**Cause.** The fixes changed messages and added log commands, but kept protocol version 2, so the builds connected.

**Fix.** The protocol and `node.json` have version 3. `UpgradeGuard` checks directories of both earlier versions, and probes for both earlier protocols.

**Test.** `SecondReleaseClusterTest`: a node refuses to start beside a mock of that release, and the converted directory has a later version.

**Cost.** The upgrade from fe5e171 needs a full stop.
