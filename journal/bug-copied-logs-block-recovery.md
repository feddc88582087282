# Copied logs and one unwritable voter left the cluster without a leader

**Found by** the second independent tester of the operator's tools.

**Symptom.** Five voters started from copies of their directories, one of them unwritable. No leader was elected, and `cluster rebuild` said that none was needed.

**Cause.** Copies count only if all voters respond. All five answered the survey, but only four could be sealed, so each attempt ended in a refusal.

**Fix.** `RecoveryCoordinator` surveys the unsealed voters again after the seal. One that runs no server and has no later entry shows that the copies are current. It does not count towards the majority.

**Test.** `VoterDiskFaultTest.copiedLogsRecoverBesideAVoterThatCannotBeSealed`.

**Cost.** One more survey after a failed seal. With a voter that is absent, copies still need `cluster rebuild`, since nothing tells them from old backups.
This is open: `VoterDiskFaultTest.exactCopiesRecoverWhileOneVoterIsAbsent`.
