# A node kept an outdated list of nodes

- **Found by** the review of the cluster's code.
- **Symptom.** After one failed fetch, a node went on with the old list until the list changed again.
- **Cause.** `NodeAgent.getKnownNodes` recorded the new version of the list even if the fetch had failed.
- **Fix.** It records the version only on success, and fetches again after the leader's next probe. Fetching at every call would make each read wait for the call's timeout while there is no leader.
- **Test.** `LeaderViewTest.fetchesTheNodeListAgainAfterAFailure`.
