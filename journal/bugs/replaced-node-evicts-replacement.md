# A replaced process evicted its replacement

- **Found by** the independent tester of the recovery fixes.
- **Symptom.** After an address had moved to a new machine, the old process took it back every 16 s, which also undid a drain.
- **Cause.** A node without probes registers again, so that a restored catalog learns of it. The leader probes no replaced node.
- **Fix.** The leader refuses the process of a replaced node until it restarts.
- **Test.** `ReplacedNodeTest`.
- **Cost.** None. A restored catalog that lacks the replacement cannot recognize that process.
