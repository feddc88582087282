# A voter of another cluster blocked a recovery

**Found by** the independent tester of the fix for [a foreign worker](foreign-worker-blocks-recovery.md).

**Symptom.** A node with the directory of another cluster's voter started at a new address. Five intact voters elected no leader until it was stopped.
Beside a leader, it moved its own log to `raft/retained-*/`, although its registration was refused.

**Cause.** A survey, the release of a log and a join told clusters apart by the usable logs only, and a log from another address is not usable.

**Fix.** All three compare every log. `RecoveryRules.isSameCluster` also compares the ids in `node.json`, for a foreign worker that has received the log at a voter's address.
A node that registers after losing its `node.json` still sets its foreign log aside.

**Test.** `ForeignVoterTest`.

**Cost.** A foreign node at a voter's address counts as absent in a recovery.
