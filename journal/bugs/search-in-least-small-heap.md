# A search in the least accepted heap ended a small node

- **Found by** a developer, who reran [the case of large integer weights](accepted-job-exhausts-heap.md) on a snapshot of fe5e171.
- **Symptom.** A search without the index that needs 66 MiB was accepted by a node with two threads and 83 MiB, which then exited. In 86 and 90 MiB the job failed; in 96 it completed.
- **Cause.** A fifth of so small a heap does not cover the node's own objects. The earlier test had one thread, with which the heap may grow.
- **Fix.** The estimate adds what that fifth lacks of 32 MiB, up to a quarter of the search's memory.
- **Test.** `ReleasedProgramTest.refusesASearchWhoseLargeIntegerWeightsExceedTheMemory`.
- **Cost.** Beside a node with several threads and less than 160 MiB, such a search is refused earlier, or has fewer workers.
