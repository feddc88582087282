# A value's chunks could come from two generations of a stage

**Found by** reading, by a model tester who did not write the code. It was not seen on real processes.

**Cause.** A request names only the stage, the key and the offset. If the owner starts a new generation between two chunks, it computes the value again, and may encode it differently.

**Fix.** Each chunk carries a random id of the owner's `ValueFetcher`, of which each generation has its own. A transfer that sees two fails over to the next owner.

**Test.** `ValueFetcherTest.joinsNoChunksOfTwoGenerations`.

**Cost.** Eight bytes per chunk.
