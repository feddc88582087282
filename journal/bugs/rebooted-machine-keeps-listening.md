# A replaced machine that rebooted stalled searches

- **Found by** the independent tester of [the check of an address](unreachable-process-replaces-node.md).
- **Symptom.** The leader refused the old machine's process, which kept listening. A worker with the outdated DNS answer sent it the successor's frames, and searches stayed at 0%. A later leader with that answer let it replace the successor.
- **Cause.** Both processes advertise one address, so the handshake accepts either, and the refused one tried again without end.
- **Fix.** If a replaced disk registers while its successor responds, the refusal is final and the process closes its ports. The leader resolves the name again for this. At first it used its established connection, so a wrongly stopped successor could not return, as the independent tester of this fix found (`replacedDiskReturnsOnceItsNameLeadsToItAgain`).
- **Test.** `ReplacedNodeTest.restartedProcessIsToldToStopWhileItsSuccessorResponds`. `NodeServerTest` now also asserts that the worker serves before it is replaced, since it calls the worker by an alias.
- **Cost.** One call for each registration of a replaced disk.
- **Open.** A leader with the outdated answer reaches the old machine, and lets it replace the successor. It sees the same after a planned return to that machine. Preferring the established connection was the attempt above.
  No data was lost. `ReplacedNodeTest.keepsTheSuccessorWhileTheLeaderHasAnOutdatedDnsAnswer` is expected to fail.
- **Later.** The open part [was fixed](replaced-machine-takes-address.md).
