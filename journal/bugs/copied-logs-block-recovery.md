# Copied logs and one unwritable voter left the cluster without a leader

**Found by** the second independent tester of the operator's tools.

**Symptom.** Five voters started from copies of their directories, one of them unwritable. No leader was elected, and `cluster rebuild` said that none was needed.

**Cause.** Copies count only if all voters respond. All five answered the survey, but only four could be sealed, so each attempt ended in a refusal.

**Fix.** `RecoveryCoordinator` surveys the unsealed voters again after the seal. One that runs no server and has no later entry shows that the copies are current. It does not count towards the majority.

**Test.** `VoterDiskFaultTest.copiedLogsRecoverBesideAVoterThatCannotBeSealed`.

**Cost.** One more survey after a failed seal. With a voter that is absent, copies still need `cluster rebuild`, since nothing tells them from old backups.
This is open: `VoterDiskFaultTest.exactCopiesRecoverWhileOneVoterIsAbsent`.

**Why no fix is safe.** The rule refuses exactly if the copied, wiped and absent voters are a majority. Stop a cluster and copy its directories. In one run, nothing else happens.
In another, that majority starts from the originals, commits a load and stops. In both, the copies then start without the absent voter, with the same files and messages.
The first run requires a leader. In the second, a leader forgets a load that the absent voter's intact disk still holds. Waiting loses nothing, so the rule stays.
An operator who knows that the copies are current can declare that.

**What failed.** Letting copies recover beside one absent voter. The first run then passed, and the second elected a leader without the acknowledged command.
`VoterDiskFaultTest.copiesWaitForTheVoterThatHasALaterCommit` is that second run. A mark of a clean shutdown would not help, since both runs copy it.
