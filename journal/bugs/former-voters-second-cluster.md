# Three former voters formed a second cluster, and then stopped the first

**Symptom.** The votes of three of eight machines moved away. The three returned cut off, one on an old volume, and both sides acknowledged jobs. After the heal the healthy majority answered `DATA_LOST`.

**Cause.** Their three logs showed the same obsolete voters, which sufficed for a recovery. A leader refused all requests as soon as any node reported another history.

**Fix.** The three wait for the two absent voters, which tell them of their removal after the heal. No report stops a leader any longer; see [the design](../recovery-confirmation.md).

**Tests.** `faults.FormerVotersTest`, on nine processes, fails with the check for a confirmation removed. `AbsentVoterTest` also covers an operator who confirms on the wrong side.

**Limit.** Four former voters on old disks still form a second cluster if they reach no other node. That takes two or more rollbacks.
