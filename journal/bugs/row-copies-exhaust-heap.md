# The copies of a wave's rows exhausted the heap

**Found by** a check of the memory estimates, once. A developer reproduced it on an overloaded host.

**Symptom.** `float-21` was loaded on five nodes of 600 MiB, which were restarted with 200 MiB. A run from 500 depots exhausted heaps with 1, 2 and 6 threads per node, and with 2 and 6, nodes exited.
The same run had completed while the host was less busy.

**Cause**, from heap dumps:

1. `WavePlan` counted a cell's rows once. They are also on the node that sweeps the cell and, if nodes answer late, on two more that compute them again. One node held 65 MiB of them.
2. It derived the size of the cells' cores from what their groups leave, which is too little with one or two groups: 21,600 vertices instead of 32,000.
3. A sweep reserved memory by its cell's vertices only, and sweeps could take half of the budget. The buffer of a group's sweep stayed reachable during those of cells.
4. Responses held up to 34 MiB of copies in chunks of 1 MiB. G1 gives an array of 512 KiB or more whole regions, whose unused ends came to 39 to 53 MiB.
5. A node kept the rows of a failed stage until the leader ended it, which a leader with a full heap did not do. The stage's queued work then ran beside the next attempt.

**Fix.** A wave's width counts four copies, and the largest group's arcs bound the cores. A sweep reserves what admission estimates, and sweeps get a third of the budget. A chunk has 256 KiB.
A node whose stage fails for memory frees its values at once, and an ended stage starts no more work. Admission has not changed.

**What failed.** Subtracting a worker's sweep from its memory for rows: a retry has fewer workers, so its halved wave was twice as wide. Four copies alone left 128 sources in a wave, and one node still exited.

**Test.** `WavePlanTest` and `TaskStageTest.releasesAStageThatExhaustsTheHeapWithoutTheLeader`. The symptom needs late answers, so it has no system test.

**Cost.** Where memory limits a wave, it is narrower and fewer sweeps run at once: the case above has 7 or 8 waves instead of 2, and completed four times in a row without an exhausted heap. A large value takes four times as many requests.
