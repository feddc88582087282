# New voters deposed the first leader

**Symptom.** `LeaderTimeTest` failed once in continuous integration, since node 0 did not lead. The first guess was an election timeout on a busy host.

**Cause.** A new member learns the leader's id from the first append, and its address only from the configuration. A probe of an unknown address fails at once,
which `EarlyElection` took for a refused connection. If the change of voters was committed within the next poll interval, the new members were a quorum that had
abandoned a healthy leader. It cost an election, and no data. With random delays of messages of up to 30 ms, it happened in 1 of 120 formations of three nodes.

**Fix.** A member does not probe a leader whose address it lacks. `newMemberDoesNotAbandonALeaderWhoseAddressItLacks` failed before.
