# One nearly full node refused every load of the command line

- **Found by** the independent tester of the clients.
- **Symptom.** With 100 MiB free on one of six nodes and 69 GiB on the others, a load of 400 MB exited with 3. Python loaded it.
- **Cause.** The Java client took one node's `BUSY` for an upload as the cluster's.
- **Fix.** It offers the chunk to the other nodes, and fails only if none takes it. All uploads skip a node for 20 s after its refusal. The tester of this fix found that it gave up during a short outage of the other nodes; it now waits for them. The next tester found that it then ended with `UNAVAILABLE` and kept its chunks, if one node stayed down; it ends with `BUSY`.
- **Test.** `ChunkUploaderTest.failsAsBusyOnlyIfNoNodeHasRoom`, `failsAsBusyIfTheOnlyOtherNodeStaysUnavailable`.
- **Cost.** If all nodes are full, each gets a chunk before the load is refused. If one fails meanwhile, the refusal takes the retry timeout.
