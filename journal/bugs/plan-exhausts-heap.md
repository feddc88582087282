# A background plan exhausted a small heap

- **Symptom.** A node restarted with 160 MiB while the `plan` job of cells that were sized for 2 GiB was unfinished. The job's task and a tree exhausted the heap, and the node exited.
- **Cause.** Planning a cell of 250,000 vertices takes about 175 MB. The task's reservation was clamped to the budget, and it ran anyway.
- **Fix.** Plans are optional, so a cell gets none if planning it needs over half of the smallest node's budget.
- **Test.** `MemoryLimitTest.completesDepotRunAfterRestartWithSmallerHeap`, whenever the restart interrupts the planning. No test forces that.
