# A crash right after a rebuild left a cluster that could neither recover nor be rebuilt

**Found by** the independent tester of the operator's tools.

**Symptom.** The rebuilt voter was killed before it had added another. After its restart it refused to lead, and `cluster rebuild` said that none was needed.

**Cause.** `RecoveryRules.checkSoleVoter` took it for a disk that was rolled back to the bootstrap, since other nodes remembered the lost voters.
`LogRebuilder` did not know of that check.

**Fix.** For an original log whose lineage has a rebuild, the check ignores remembered voters that include the node, since those predate the rebuild. `LogRebuilder` asks a sole voter whether the check stops it, and then rebuilds with a suspended catalog.

**Tests.** `LogRebuilderTest.interruptedRebuildCanBeRepeated`, `VoterDiskFaultTest.refusedSoleVoterCanBeRebuilt`.

**Cost.** One more RPC method. Since the fix of the [abandoned rebuild](abandoned-rebuild-takes-over.md), such a voter needs a second rebuild unless its fault tolerance is 0.

**Review of the test**, by a developer who did not write the change. `interruptedRebuildCanBeRepeated` replaced `rebuiltVoterRecoversBeforeItHasAddedOthers`. It has the same faults and the same check for lost commits,
and still covers the refused second rebuild. It no longer requires a recovery without an operator, which became a [bug of its own](repeated-lossless-rebuild.md) with the test `sourceOfALosslessRebuildRestartsByItself`.
