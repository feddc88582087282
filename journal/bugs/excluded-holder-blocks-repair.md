# An excluded holder blocked a repair for five minutes

**Found by** an independent tester of the stored copies.

**Symptom.** `under_replicated_count` stayed above 0 although healthy machines and a good copy existed.

**Cause.** A job during the exclusion stored its parts without that holder. A move that keeps the holder must return those parts to it, and an
excluded node receives no copy, so the move that replaced another holder could not complete.

**Fix.** `MovePlanner` replaces an excluded holder that lacks a part as soon as the group, or one of its exceptions, needs a repair or a move.

**Test.** `MovePlannerTest.repairsWithoutAnExcludedHolderThatLacksAResult`, for the loss of a holder and of a substitute.

**Cost.** Such a repair copies the group to two nodes instead of one.
