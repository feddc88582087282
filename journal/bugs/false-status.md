# The status reported deficits that did not exist, and hid two that did

**Found by** the survey of release 0.3.0 on 400 machines: a new leader reported 66,942 under-replicated parts with one machine paused, and 215 lost parts after a power loss.
Testers also saw an overruled history pass `/v1/ready` with `deltaspan_accepting_jobs` 1, and a dead node in a drain shown only as `down`.

**Cause.** The copies of a node counted as missing until it had listed them to the new leader. Readiness and `write_refusal` ignored the refusal of requests, and a node had only one state.

**Fix.** The counts assume the copies of nodes that the leader has not heard or counted, and `uncounted_node_count` names how many those are. Full redundancy waits for it.
A node that is down lacks its copies at once, but they are not lost while other nodes are still joining the leader. Readiness and `write_refusal` include the refusal, and a node has the field `draining`.

**Tests.** `LeaderViewTest`, `RedundancyTest`, `FormerVotersTest`.

**Cost.** After a change of the leader, a real loss is reported 10 s later, times the timeout scale. `under_replicated_count` can be 0 before the count has ended.

**Again on 400 machines.** After a power loss, the status showed 173,869 under-replicated parts beside 376 uncounted nodes. A restarted node refuses the probes of its former process, and so was down until it had registered.
If more than two nodes are awaited, they now count as uncounted (`LeaderViewTest.reportsNoDeficitWhileManyNodesMayBeReturningFromARestart`). The loss of a whole zone with the leader is thus reported 10 s later.
