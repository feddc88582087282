# Memory estimates ignored reverse weights

**Found by** a developer, who ran each job in the least heap that accepted it: one node of two threads, and a grid of 720 × 720 vertices with diagonals and reverse weights.

**Symptom.** The search without the index failed in 95 MiB, the verification in 89 MiB, and the reindex ended the node in 123 MiB.

**Cause.** A cell stores one row for both directions, and a search decodes it into two edges. The estimates, the tasks' reservations and the load's cell sizes counted rows.

**Fix.** They count two edges per row if the load or a change had a reverse weight or a direction column. The columns are recorded by fe5e171 too, so nothing new is stored.
The three jobs now need 135, 130 and 224 MiB, and complete there without an `OutOfMemoryError`.

**Test.** `FootprintTest.countsBothArcsOfATwoWayRow`.

**Cost.** The memory per worker doubles for such snapshots, unless [that does not fit and rows are one-way](reindex-refused-in-same-memory.md). A load in little memory makes up to twice as many cells.
