# A process that its address did not reach stopped a healthy node for good

- **Found by** a developer who checked [the fix that stops a replaced process](copy-written-to-replaced-process.md).
- **Symptom.** Three empty nodes were started with the `--advertise` of three voters. The voters closed their ports, and the cluster had no leader, also after the three new nodes had stopped. A replaced machine that reboots, and the delayed registration of a process whose disk was wiped since, take the same path.
- **Cause.** Any registration of another disk replaced the node at its address. The leader never checked which process the address reaches.
- **Fix.** Before it replaces a node, the leader calls the address and names the registering incarnation. Otherwise it refuses with `CONFLICT`, and the process tries again each second.
- **Test.** `ReplacedNodeTest.processThatTheAddressDoesNotReachReplacesNoNode`. `NodeServerTest` and the other case of `ReplacedNodeTest` had relied on the missing check; their replacements now own the address. On real processes, the wrong addresses and a reboot behind a proxy displace nothing, and a wiped node still takes its place.
- **Cost.** One call for each replacement. A replacement registers only once the leader resolves the host name to it.
- **Checked, and no bug.** A process that a clone of its directory superseded keeps its ports open and forwards requests. It stored no part or upload in six loads, three of them through its own HTTP port.
