# A running worker that joined after the backup stayed unregistered

**Found by** the independent tester of the recovery fixes.

**Symptom.** After a restore of all voters, the status lacked such a worker until it was restarted.

**Cause.** Only a probe made a node register again, and the leader probes only the nodes of its catalog.

**Fix.** A node also registers again after four probe timeouts without a probe.

**Test.** `VoterLossTest.runningWorkerAcceptsTheLeaderOfRestoredVoters`.

**Cost.** A node that reaches the leader but gets no probe repeats its registration every 16 s.
