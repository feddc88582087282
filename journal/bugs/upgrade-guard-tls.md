# The upgrade guard missed a running cluster with another TLS setting

**Found by** the independent tester of the operator's tools.

**Symptom.** A node that was upgraded with `--tls` beside old nodes without it, or the reverse, converted its directory, and then neither release could join from it.

**Cause.** The probe used only the new setting, and took a closed connection for a stopped node. It would have missed a node with an earlier certificate too.

**Fix.** For a directory that names voters, `UpgradeGuard` probes the absent addresses again with the other setting. The probe accepts any certificate: it sends
no secret, and the node's proof of the cluster secret identifies it.

**Test.** `ReleasedClusterChecks.checkBeforeUpgrade`, with a mock that uses TLS.

**Cost.** Up to two more connections to each voter and seed, at the first start after an upgrade.
