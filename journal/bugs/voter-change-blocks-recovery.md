# One voter that could not connect blocked four intact ones

- **Found by** a model tester who did not write the code. [The earlier fix](stalled-best-log.md) had admitted it as a limit.
- **Symptom.** All nodes crashed while only the leader had a new configuration, and it restarted unable to open connections. There was no leader after 180 s, and requests showed that node's view, which pointed to a rebuild.
- **Cause.** Only the holder of the best log could start a recovery. Two fallbacks, for a node that cannot write and for one that cannot connect, recovered *without* its last entries, and so had to refuse whenever those might matter. Beside two rolled-back disks they could also drop an acknowledged entry whose commit was not recorded yet.
- **Fix.** Any voter can coordinate, and reads the state from the holder of the best log (`StateSender`), which needs neither a write nor a connection for that. The holder need not be sealed: the sealed majority shows that no later commit exists, and a log that ends after one with all commits has them too.
  The voters take turns, 3.6 s apart, in the order of their logs (`RecoveryTimer`). Both fallbacks are deleted. A node whose calls fail to voters that call it says so instead of counting logs, and refuses a confirmation or a rebuild with `UNAVAILABLE`, so that the client asks another node.
- **Rejected.** Letting such a voter report itself, and omitting it. That keeps the promise on four intact voters, but breaks the one on two rolled-back disks.
- **Tests.** `TornWriteTest.recoversBesideAVoterThatAloneHasTheLastConfigurationAndCannotConnect`, `AbsentVoterTest.voterThatCannotConnectNamesItselfAndRefusesARebuild`, and two cases of `VoterDiskFaultTest` that used to expect a wait. In every state, the model requires a recovery beside each stalled voter; it loses a commit in `ARR` if that voter cannot be the source (`NO_UNSEALED_SOURCE`).
- **Cost.** A relayed state crosses the network twice.
- **A holder that cannot replay its log** refuses surveys after the replay's deadline, or for 45 s after its second failure. It then counts as absent (`recoversWithoutAVoterThatAloneHasTheLastWriteAndCannotReplayIt`).
