# The voters of an abandoned rebuild formed a second cluster

**Found by** a reading of the code, and reproduced by the developer of voter recovery.

**Symptom.** A rebuild added two voters and was abandoned for another. The three returned while only a worker of the later one ran. They elected a leader, and the worker answered from their catalog.

**Cause.** Only a log could stop a recovery of several voters.

**Fix.** A node reports the term of its latest leader. If the best log lacks that term, a recovery waits for most of that leader's voters, and a rebuild is suspended.

**What failed.** Comparing cluster ids too: the id in `node.json` is the catalog's, not the log's, so the rule never applied. Only real processes showed that.

**Test.** `LogRebuilderTest.votersOfAnAbandonedRebuildWaitBesideANodeThatKnowsTheLaterOne`.

**Cost.** A node that remembers a discarded history can block a recovery until it is stopped. The refusal names it.

**Still open.** If no responding node knows the later rebuild, the voters have the files and messages of an ordinary restart, and must recover. The first step of a rebuild excludes that case.
`LogRebuilderTest.votersOfAnAbandonedRebuildFormNoSecondClusterByThemselves` is expected to fail.
