# Exports of pairs sized their pieces by the ids of the sources

**Found by** a model tester who did not write the code.

**Symptom.** With short depot names among ids of 1,000 bytes, `export --predecessors` failed with "a node exceeded its memory budget" on every attempt.

**Cause.** `PairSelection` assumed that no id is longer than the longest source, so a piece of 24 MiB had up to 400 MB. Flows, paths and the reading of names were bounded by counts too.

**Fix.** The cells measure their longest id once per snapshot, and pieces of pairs and of flows are cut by it. A piece's task reserves its table and its encoder. A round of names is bounded for the longest
possible id. A long path reserves its response as its ids arrive, or is refused with the amounts. Blocks of targets keep their size, since the order of rows depends on it.

**Test.** `BoundedRoutesTest.cutsPiecesByTheLongestId`.

**Cost.** The first such export of a snapshot with text ids reads all its names. One long id makes all pieces small. A server-side export whose cuts have changed has another fingerprint,
so that it never resumes the parts of 0.3.0.
