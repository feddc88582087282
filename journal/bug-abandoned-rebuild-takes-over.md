# The source of an abandoned rebuild returned and hid the real catalog

**Found by** the second independent tester of the operator's tools.

**Symptom.** A rebuilt voter died at once, and the operator rebuilt from another log. After a later full stop the first node started early, led alone, and all nodes answered from its old catalog.

**Cause.** The first fix of the [interrupted rebuild](bug-interrupted-rebuild.md) exempted a rebuilt log from all of `RecoveryRules.checkSoleVoter`.

**Fix.** Such a voter waits for its seeds like any other, and ignores only remembered voters that include itself.

**Test.** `LogRebuilderTest.abandonedRebuildDoesNotLeadAlone`.

**Cost.** It still leads alone if it and nodes that also missed the later rebuild are a majority of its seeds, and no other responds.
This is open: `LogRebuilderTest.abandonedRebuildDoesNotLeadBesideASeedThatMissedTheLaterOne`.
