# A copy on a replaced process counted for its replacement

- **Found by** the independent tester of the core.
- **Symptom.** A paused machine was replaced under its host name and then resumed. Peers with the old DNS answer wrote parts to it. A load was `complete` with two copies of a part in the cluster, and the loss of two machines lost the part.
- **Cause.** A response from whichever process an address reached was credited to the node that the catalog has at that address. This held for `blob.write`, for `blob.verify` of a shared part, and for the copy, listing and deletion of uploads. Repair copies, listings and deletions of parts, and the confirmations of task stages already named the process. The replaced process kept serving.
- **Fix.** These calls name the registered incarnation (`RpcEndpoint.callProcess`). Another process refuses before the handler runs, and the caller retires the connection, so that it resolves the name again. A process that is told that it was replaced closes its ports. It does not exit, because a supervisor would restart it, and a restart takes the address back [if that reaches it](unreachable-process-replaces-node.md). Reads name no process: their content is immutable, and a reader with an outdated list of nodes must reach a restarted holder.
- **Test.** `countsNoCopyOnAnotherProcessAtTheAddressOfAHolder` in `BlobClientTest` and `UploadServiceTest`, `BlobClientTest.retiresTheConnectionToAnotherProcess` and `NodeServerTest`. `MisdirectedUploadTest` covers the leader's calls.
- **Cost.** The incarnation, 36 characters, in each such call and for each readable node of an assignment. A node that restarts during a stage gets no further copies of that stage.
