# `cluster drain` printed the state before the drain

- **Found by** a trial of the operator's manual.
- **Symptom.** It showed the node `up` and `redundancy full`, which invites stopping it. A `cluster wait` right after it read the same view.
- **Cause.** The status listed the members as of the leader's last membership tick, up to 50 ms before the commit.
- **Fix.** A status first merges the catalog's nodes into the members, which covers registrations too. Its other fields, and the answers of the other commands, already come from the catalog or from the commit's response.
- **Test.** `ClusterCommandTest.drainPrintsItsEffectAndTheClusterShrinks`.
- **Cost.** One more pass over the nodes per status.

The same test covers a related complaint: every `cluster start` started drained nodes again, and `--nodes` could not fall. The launcher now stops a drained node, and leaves a marker in its data directory,
so that emptying the directory still reuses the node.
