# A replaced machine took its address back

- **Found by** a tester; it was [the open part of an earlier fix](rebooted-machine-keeps-listening.md).
- **Symptom.** The old machine booted while the leader's DNS answer still led to it, and replaced its running successor.
- **Cause.** The leader looked for the successor only by calling the address.
- **Fix.** A node that gets no probes searches for the leader, and that call now names its process. Before a replaced disk returns, the leader calls the successor on the established connection and on a new one, and then waits two probe timeouts for its search. Any sign of it is a final refusal.
- **Tests.** `ReplacedNodeTest.keepsTheSuccessorWhileTheLeaderHasAnOutdatedDnsAnswer` passes; its stand-in for the successor now searches, as a node does.
  `replacedDiskReturnsOnceItsSuccessorHasStopped` replaces a test that let the old machine displace a running successor.
- **Cost.** A planned return to the old machine needs the successor stopped first, and a replaced disk registers 8 s later.
