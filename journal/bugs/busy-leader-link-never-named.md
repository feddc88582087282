# A busy node that accepted no connection was never named

- **Found by** a model tester of the [fix of false exclusions](leaders-exclude-themselves.md), who did not write it.
- **Symptom.** On a busy host, a follower that could not connect to the leader failed every read for over 100 s. Release 0.3.0 recovered in 3 s.
- **Cause.** No witness could connect, and the peer's own confirmation failed whenever its processors were busy. So every check was inconclusive.
- **Fix.** A busy peer confirms once its I/O threads have served their sockets for 2 s within 3 s. The reporter then has three times as long to connect.
- **Test.** `BusyEndpointTest.confirmsThatItCouldAcceptAConnectionAfterAShortDelay`.
- **Cost.** On a busy host, each check of such a link takes 6 to 9 s.
- **Left.** The follower's `/v1/ready` stays 200 until then.
