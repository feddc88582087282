# One node's failing spill file failed its job

**Found by** a review of the code.

**Symptom.** All 100 attempts of a step failed on the same node, although the others could have run it.

**Cause.** A failed attempt frees its spill file, so the disk never looked full to the leader.

**Fix.** The node says in its outcome that its own spill file failed, and the step's further attempts leave its machine out, like one with a [stuck worker](stuck-worker.md).

**Test.** `UnreliableNodesTest.leavesOutANodeThatCannotSpill`.

**Cost.** An outcome has one more field.

**Not reproduced.** A review suspected that an abort during a spill marks a healthy node. A step reports only its first failure, which is then the abort.
In six loads near the least memory, each with a killed node, no node reported its spill file.
