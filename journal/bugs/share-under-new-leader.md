# An added machine did not get the rest of its share from a new leader

**Found by** a review, and kept as an expected failure of `MovePlannerTest`.

**Cause.** Only the leader's memory named the nodes that were receiving their share. Its successor took a node with over 75% of its share for an ordinary imbalance.

**Fix.** The leader commits `set_recipients` before it starts the moves, and again when none is left. The next leader fills those nodes.

**Rejected.** Filling every node below its share would move cached cells after a change of the leader in a healthy cluster.

**Test.** `MovePlannerTest.completesTheLastQuarterOfAShareUnderTheNextLeader`.

**Cost.** A new type of log entry, written about twice for each added machine, and an optional field of the catalog's snapshot.
