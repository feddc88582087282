# A machine stayed excluded after its faulty node was removed

- **Found by** the independent tester of the operator's routine.
- **Symptom.** After a node with a failing disk was drained and stopped, the healthy node of its machine got no work or copies. On five machines the drain never ended.
- **Cause.** Exclusions are per machine, but only the faulty node was checked again, and only while it was live.
- **Fix.** A drain ends the exclusion, at once if the machine has another node. While the faulty node is down, that other node is checked.
- **Test.** `HalfBrokenMachineTest.readmitsAMachineWhoseFaultyNodeIsDrainedOrDead`.
- **Cost.** Reads no longer avoid a faulty node that is draining beside a healthy one.
