# Drained nodes hid a slow node

- **Found by** the independent tester of the operator's routine.
- **Symptom.** With five live and three drained nodes, a node that was nearly always paused was never excluded.
- **Cause.** The check needs a majority of prompt nodes, and counted the drained ones, which stay listed.
- **Fix.** They count neither there, nor in the size at which faults must last longer, nor among the nodes that a new leader waits for.
- **Test.** `LeaderViewTest.reportsALateNodeBesideDrainedOnes`.
- **Cost.** None.
