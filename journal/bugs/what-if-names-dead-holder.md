# A what-if was acknowledged with a copy on a dead machine

**Found by** a model tester who did not write the code.

**Symptom.** A holder of the changed cell was killed 0.2 s after its write. The derivation completed 1.2 s later with two copies, and two more losses destroyed it.

**Cause.** Four components each checked a subset of the copies, at different times. A scoped stage writes to nodes that are no participants, which
`CollectiveRun` does not watch, and `SharedCopies` skipped written parts. Loads and checkpoints had no final check, and the manifests and up to five tries of the commit came after it.

**Fix.** `CopyConfirmer` runs before each try of each commit of a stage, of a job's details and of a restore. One round probes the nodes of the written parts, the
manifests and the shared parts, and checks them all against those answers. A missing copy is made from the others, node to node, so the stage is not repeated. Only a round that finds nothing missing confirms.

- A node with a written copy must answer a probe that was sent after the writes, and must not have restarted or lost any copy since. Otherwise it verifies its copies again.
- A node with a shared copy must have answered within the last second, and since the attempt began. The regular probes count, so a what-if does not probe 400 nodes a second time.
- The check no longer waits for nodes that hold nothing of the commit.

**Not chosen.** Aborting the attempt repeats a whole load for one copy. Uploads keep their own check: it lists the holders' copies immediately before the commit, which is stricter.

**Test.** `LayeredStageTest.restoresAWrittenCopyThatIsLostBeforeTheCommit`.

**Cost.** One more round trip from the leader to the holders of a stage's output before its commit.
