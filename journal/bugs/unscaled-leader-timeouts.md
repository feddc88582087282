# Elections ignored the scaled timeouts

- **Found by** the developers of voter recovery and of elections, in runs of `RatisLogTest` on an overloaded host. It affects clusters whose [timeouts grow](../large-cluster-timeouts.md) while the voters run.
- **Symptoms.** A short pause caused an election. A killed leader was not replaced until its grace period had ended. Both were reproduced with Ratis servers in one JVM, not with separate processes.

| Cause | Fix |
|---|---|
| Ratis checks its quorum with the unscaled timeout. The senders renewed the response times, which fails when they are paused too | `FollowerContact` renews the time when Ratis reads it |
| Ratis steps down after a JVM pause of three unscaled timeouts | That limit is off; the quorum checks remain |
| A follower forgets its leader after the unscaled timeout, and then noticed no refused connection | It probes the last leader throughout the grace period |
| After a failed early election, or its own step-down, a member still waited for the grace period | That period ends when a quorum is refused, or when the member leads |

- **Tests.** `RatisLogTest.keepsALeaderWhoseSendersStallWhileTheTimeoutsAreScaled` and `replacesALeaderThatIsKilledDuringItsGracePeriod` fail without the first and third fix. The others have no test of their own. With the JVM stopped for 1.2 s every 1 to 2 s, the unchanged `keepsASilentLeaderWhileTheTimeoutsAreScaled` failed 3 of 3 runs before, and none of 12 after.
- **Cost.** Ratis calls its senders through a reflective proxy; not measured.

**A regression of the first version,** found in the logs of `SilentNodeStatusTest`: with scaled timeouts, an idle cluster changed its leader every 2 s.
Each read renewed the response time, from which Ratis also times its heartbeats, so it sent none. Only an overdue time is renewed now, and that triggers a heartbeat:
`RatisLogTest.sendsHeartbeatsWhileTheTimeoutsAreScaled`.
