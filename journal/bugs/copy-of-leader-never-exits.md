# A copy that advertised the leader's address never exited

- **Found by** a run of `CopiedDisksTest` in which the copied node happened to lead.
- **Symptom.** The copy served no catalog, but logged for minutes that the leader's address "is not the leader", instead of exiting with the reason.
- **Cause.** A call to a node's own address stays in its process, so the registration never reached the leader, which alone recognizes a copy.
- **Fix.** After a failed registration at its own address, a node repeats it through another node, and uses only a refusal as a copy from that call.
- **Rejected.** Exiting when others name the node's address as their leader for some time: a restarted leader sees the same, and no timeout tells the two apart.
- **Test.** `CopiedDisksTest.copyExitsIfItAdvertisesTheAddressOfTheLeader`.
- **Cost.** Such a copy exits only after its first registration has timed out, which takes 20 s.
