# Running workers refused the leader after a restore was undone

**Found by** the independent tester of the recovery fixes.

**Symptom.** The voters went back from restored backups to their original directories. Two running workers outside `--join` stayed `down`.

**Cause.** They had seen the [restore's term](restore-repeats-terms.md). No survey reached them, so the originals continued with lower terms.

**Fix.** [Workers contact their seeds](worker-follows-obsolete-voters.md) after 2 s without a probe, and five intact voters also wait for such contacts.

**Test.** `FormerVotersTest.recoveryOfFiveIntactVotersWaitsForTheContactsOfWorkers`, `VoterLossTest.workerWithoutALeaderContactsASeedThatHasNotRefused`.

**Cost.** A restart of all five voters waits 1.8 s more.

**A worker that reached no seed** during that recovery still had to be restarted: it verified that the restore was discarded, but kept that term in memory, with its fences.
A refused probe now starts the verification, and its success resets the term, the fence of steps and the epoch of deletions, as a restart does. The verification itself is unchanged.
`UndoneRestoreTest` shows it. On real processes, a worker that was paused across the undo was still `down` after 40 s before, and `up` within 5 s after.
