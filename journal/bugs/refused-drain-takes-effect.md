# A refused drain of a machine had already drained one of its nodes

**Found by** a model tester who did not write the code.

**Cause.** `cluster drain --machine` sent one request per node, and only the last one left too few machines or too little space.

**Fix.** One request and one log entry, `start_drains`, check and drain all nodes. The command also refuses a name that a dead machine shares with its replacement at another host, which it used to drain too.

**Tests.** `CatalogTest.drainsAllNodesOfAMachineOrNone`, `ClusterCommandTest.drainsNoNodeOfAMachineWhoseDrainIsRefused`. The shared name has no test.

**Cost.** A new type of log entry, and the query parameter `other_nodes`.
