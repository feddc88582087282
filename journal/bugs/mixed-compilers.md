# Workers with different compilers misread each other's frames

**Found by** a model tester who did not write the code.

**Symptom.** Searches failed with `INTERNAL` if only some nodes had the optimizing compiler.

**Cause.** `RowFormat` chose the lanes' width on the wire, and `MultiSourceCosts` the order of the strategies, from the worker's own JVM. The schedule of Δ-stepping read the disabled optimizations in the same way.

**Fix.** Every collective stage begins with one reduction of these settings, and its workers see only the result, `CommonSettings`. That replaces the four separate reductions of `Optimization`.

**Not chosen.** Passing the flag as a parameter needs a dozen signatures, and the next choice can forget it. One format for all nodes would give nodes without intrinsics the costs of vector kernels.

**Test.** `MixedNodesTest`.

**Cost.** One barrier in the stages that had no such reduction: derivations, verifications and collective index stages.
