# A long plan or sum was reported as an unreachable cluster

- **Found by** model testers who did not write the code.
- **Symptom.** `export --routes` failed after 20 minutes, and `distance --sum` behind other exports after 90 s, with "no node of the cluster is reachable". Abandoned attempts kept running.
- **Cause.** The request was silent until its end, and the clients' read timeout ended it.
- **Fix.** The node sends a heartbeat [event](../response-events.md) every second, and interrupts a read whose client has gone. A read timeout of a node that answers probes says that the node is running.
- **Test.** `LongReadTest`, and `doesNotCallANodeUnreachableThatAnswersProbes` in both clients.
