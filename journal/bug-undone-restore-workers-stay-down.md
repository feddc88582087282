# Running workers refused the leader after a restore was undone

**Found by** the independent tester of the recovery fixes.

**Symptom.** The voters went back from restored backups to their original directories. Two running workers outside `--join` stayed `down`.

**Cause.** They had seen the [restore's term](bug-restore-repeats-terms.md). No survey reached them, so the originals continued with lower terms.

**Fix.** [Workers contact their seeds](bug-worker-follows-obsolete-voters.md) after 2 s without a probe, and five intact voters also wait for such contacts.

**Test.** `FormerVotersTest.recoveryOfFiveIntactVotersWaitsForTheContactsOfWorkers`, `VoterLossTest.workerWithoutALeaderContactsASeedThatHasNotRefused`.

**Cost.** A restart of all five voters waits 1.8 s more.

**Open.** A worker that reaches no seed during that recovery must be restarted. `UndoneRestoreTest.workerThatWasCutOffAcceptsTheLeaderOfTheOriginalLog` is expected to fail.
