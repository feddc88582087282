# The source of an abandoned rebuild returned and hid the real catalog

**Found by** the second independent tester of the operator's tools.

**Symptom.** A rebuilt voter died at once, and the operator rebuilt from another log. After a later full stop the first node started early, led alone, and all nodes answered from its old catalog.

**Cause.** The first fix of the [interrupted rebuild](interrupted-rebuild.md) exempted a rebuilt log from all of `RecoveryRules.checkSoleVoter`.
Two rebuilds that did not know of each other also chose the same generation, so the longer log won, not the later one.

**Fix.** A rebuilt voter that restarts before it has added another never leads by itself, unless its fault tolerance is 0. The operator starts the other nodes or rebuilds again.
A rebuild's generation is at least the clock's milliseconds, so the later of two outranks the earlier, whose source then joins it and retains its log.

**What failed.** Waiting for a majority of the seeds: they may all have missed the later rebuild. So may all seeds, if the operator changed `--join`.
The node then has the same files and responses as after an interrupted rebuild, so both cases must wait.

**Tests.** `abandonedRebuildDoesNotLeadAlone`, `abandonedRebuildDoesNotLeadBesideASeedThatMissedTheLaterOne` and `laterRebuildOutranksAnAbandonedOneWithALongerLog` in `LogRebuilderTest`.

**Cost.** A crash between a rebuild and its first added voter needs a second rebuild, which starts suspended [unless the first was lossless](repeated-lossless-rebuild.md). Generations have 13 digits after a rebuild,
and their order assumes that clocks differ by less than the time between two rebuilds. The voters that a rebuild has added are voters like any others: a majority of them must not return alone after a later rebuild.
