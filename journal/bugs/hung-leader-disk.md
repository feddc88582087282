# A hung disk on the leader stopped the cluster

**Found by** the independent tester of disk faults, who paused the FUSE process under the leader's directory.

**Symptom.** No request was answered for over 100 s, and no election took place.

**Cause.** Heartbeats of Raft need no I/O, and every safeguard did: the flush watchdog ran on a thread that reads files, and both a commit and the node's heartbeat waited in `statfs`.

**Fix.** `DiskSpace` measures on another thread, and returns the previous sample after a timeout. The node therefore keeps answering, is excluded, and hands over. Independently, a thread without I/O
ends the member when any of its file operations has hung for 45 s (`StallDetector`). `node.json` is scrubbed on its own thread, so a cut-off node still aborts its steps.

**Test.** `VoterDiskFaultTest.leaderWithAHungDiskIsReplacedAndRejoins`, with a named pipe for `raft/promise`. In the tester's script, the job now completes 2 s after the hang.

**Cost.** Two thread handoffs per write of the log, and one more thread per voter.
