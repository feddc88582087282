# A new leader accepted a drain that left four live machines

**Found by** the independent tester of the operator's tools.

**Symptom.** The node stayed `draining`, and the cluster had four voters that were up.

**Cause.** A machine counted until it had been down for 10 s, and each leader starts that time again.

**Fix.** A machine that is down counts only if it has answered this leader.

**Test.** `AdmissionTest.refusesADrainThatNeedsANodeThatThisLeaderHasNeverSeen`.

**Cost.** None.
