# New clients misread input and responses on nodes of an earlier release

- **Found by** an independent tester.
- **Symptom.** On nodes of fe5e171, Python loaded a dataset with the partition `oneway=no` as one-way, without an error. The command line got errors about unknown fields, or threw a `NullPointerException`.
- **Cause.** No client checked the nodes' release. Those nodes do not [check partitions](partition-key-with-role.md), ignore unknown query parameters and headers, such as `snapshot_id` and the deadline, and omit new fields.
- **Fix.** Every response has `Deltaspan-Api-Revision`. Both clients discard a response without it and try the next node, since one machine may have missed the upgrade.
  The health check before each change shows the revision, so no change is sent to such a node. If a proxy answers that check, a read of the identity decides.
- **Rejected.** A request header, which the released nodes ignore. Restoring Python's check of partitions, which leaves the ids and deadlines ignored.
- **Test.** `OutdatedNodeTest`, `test_outdated_node.py`, and `ReleasedProgramTest.currentCommandsRefuseTheReleasedNode` on a node of 0.1.0.
- **Cost.** 27 bytes per response, which a proxy must forward. A new client cannot even read from old nodes.

An independent tester found that Python then took a gateway's JSON error for an earlier release, and did not retry. An unknown code without the header is a network failure now:
`test_retries_after_a_gateway_error_with_a_code`.
