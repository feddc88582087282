# Long source lists exhausted the heap of one leader after another

**Found by** an independent tester of memory and scheduling.

**Symptom.** Jobs with 6 MB of source ids each were accepted on nodes of 256 MiB. The leader exited with `OutOfMemoryError`, and so did the next.

**Cause.** Admission counted only the deflated specifications, against 32% of the heap. Every stage inflated and parsed all names three times, and
the error ended an essential thread.

**Fix.**

- Stages and lists of jobs parse a specification as a stream, and skip the names. That also holds for jobs that an earlier build accepted.
- `SpecBudget` limits the inflated specifications of over 32 KiB, of all unfinished jobs and submissions, to a sixteenth of the smallest memory budget. A node reserves
  the size before it sends one, so concurrent submissions cannot pile up on the leader either. This covers the chunk lists of loads too.
- An exhausted heap on the leader fails the attempt, not the node.

**Test.** `LongSourceListTest`.

**Cost.** Such a submission makes one more call to the leader, and is refused as `BUSY` sooner: two lists of 6 MB fit at a time on nodes of 256 MiB.
