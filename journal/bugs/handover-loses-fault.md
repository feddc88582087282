# A new leader could miss the fault that caused the handover

**Found by** `HalfBrokenMachineTest.servesANodeThatCannotReachTheLeader`, which timed out once on an overloaded host.

**Symptom.** The leader recorded a broken link and handed over, and the fault was never listed.

**Cause**, from the code. The successor keeps the latest list of faults that it receives. A probe with the earlier list can arrive after the handover's.

**Fix.** For 5 s, the handover's list takes precedence.

**Test.** `HandoverFaultsTest`.

**Cost.** None.
