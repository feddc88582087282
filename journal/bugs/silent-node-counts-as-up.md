# `redundancy full` held after a loss

**Found by** a review of the upgrade procedure.

**Symptom.** With scaled timeouts, a silent machine stayed `up` for 8 to 32 s, longer than the 5 s that `cluster wait` watches.

**Cause.** The status used the failure detector's verdict, which waits long so that jobs are not restarted needlessly.

**Fix.** For a status request, the leader probes every node that has not answered for 3 s and waits 1 s. One that stays silent is shown as `down`, and
its copies and its vote do not count. Jobs and repairs keep their timeouts.

**Left alone.** Plain `cluster wait` succeeds once a dead machine's copies have been restored elsewhere. Redundancy is full then, and `--machine`
waits for the machine itself.

**Test.** `SilentNodeStatusTest`.

**Cost.** A status request can take 1 s longer. On an overloaded cluster it can briefly show a slow node as `down`.
