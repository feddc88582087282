# A healthy `verify` of a large tree was restarted as stalled

**Found by** the independent tester of scale.

**Symptom.** The `verify` of the tree of a random graph of scale 24, on one thread, was aborted after 10 minutes with "no node reported progress".

**Cause.** Progress was only the phase and the fraction that a node's first worker reported. `ForestVerifier` reports neither, and other phases, such as
"finding cells" of a load, report once. Any of them that took 10 minutes counted as a stall.

**Fix.** A node's progress also counts the supersteps and abort checks of all its workers. Programs check for an abort once per unit of work, such as a cell or a chunk,
and the checks of a paused or waiting worker are not counted.

**Test.** `StepExecutionTest.changesItsProgressWithEveryUnitOfWorkThatReportsNoFraction`.

**Cost.** One more field in a heartbeat's progress. A defective program that ran supersteps or abort checks forever would no longer be ended as stalled, and would need `job cancel`.
