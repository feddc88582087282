# A worker that was no seed followed obsolete voters

**Found by** the independent tester of the recovery fixes.

**Symptom.** Three voters that a rebuild had replaced returned beside a worker that remembered the rebuild. They elected a leader, and the worker denied a confirmed snapshot and accepted a revoked token.

**Cause.** A survey reaches only seeds, voters and recent contacts. A worker contacted its seeds only after a refusal, and three logs cause none.

**Fix.** Every node that no leader probes contacts its seeds once a second.

**Test.** `VoterLossTest.workerWithoutALeaderContactsASeedThatHasNotRefused`. `formerVotersWaitBesideAWorkerThatIsNoSeedAndKnowsARebuild` covers the refusal that follows.

**Cost.** Up to 16 calls a second from each such node. A survey reaches more workers, and waits for its timeout if one hangs.

A node whose first contact came after the election [still followed that leader](late-node-follows-obsolete-voters.md).
