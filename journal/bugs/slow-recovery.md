# Recovery was slow beside 400 nodes, and recoveries competed on a starved host

- **Found by** a survey of release 0.3.0 on 400 machines, and by a model tester on a starved host.
- **Symptom.** After a power loss, the voters served after 6 to 13 s and had a leader after 70 s. On a starved host, one restart started generations 2 to 7, and there was no leader for 90 s.
  A voter that answered late counted as absent, so a valid confirmation could be refused, and a rebuild could be accepted.
- **Causes.** Each node sent each seed five searches and one survey per second, with timeouts that made it repeat its handshakes. Each round of a voter's survey called up to 80 workers.
  One late response restarted the delay. Voters with equal logs started together, and each sealed the other's new generation before that had elected a leader.
- **Fix.**
  - One call searches for the leader and says what the caller remembers. A node has one in flight per seed, and the seed sets the interval: 5 ms per caller, from 0.2 to 1.2 s (`SeedCalls`).
  - The periodic survey calls a worker only if it knows a later term or commit than the best log. Its calls outlast their round, and the previous report counts meanwhile (`SurveyCalls`).
  - Voters take turns, and none starts while another reports a recovery. Each recovery doubles the time for an election, and slow rounds count only in part (`RecoveryTimer`).
  - A confirmation and a rebuild wait 10 s for each voter. Refusals of a registration and the wait for absent voters travel as values, so the agents no longer compare their text.
- **Rejected.** Storing the node count and the timeout scale. The seed knows its callers, and Ratis keeps the scale with which it starts, so a stored one would slow every later election.
- **Tests.** `SeedCallsTest`, `RecoveryTimerTest`, `AbsentVoterTest.voterThatRespondsLateCountsForAConfirmationAndForbidsARebuild`. `RaftCluster.acceptAbsentVoters` no longer repeats a refused confirmation.
- **Cost.** If a voter's machine drops packets, planning and confirming a recovery, or a rebuild, take 10 s each instead of 2 s.
- **A race.** On a busy host, `FormerVotersTest` once got the wait for absent voters after their confirmation, from a survey that had begun earlier. A seal or a running recovery now ends that refusal. No test forces this order.

## Measurements

Five voter processes with TLS restarted beside one process with 400 `LeaderClient`s, on four cores of a busy host. The times are seconds from the last voter's "serving" to the first registration. Each is one run.

| Cores of all voters; of the callers | Callers | 0.3.0 | Fixed |
|---|---|---|---|
| 2; 2 | 400 | 22.2, 22.9 | 12.1, 9.7 |
| 2; 2 | 0 | | 6.7 |
| 3; 1 | 400 | 6.9, 7.9 | 7.6, 5.1 |
| 3; 1 | 0 | 4.4 | 4.6 |

One core cannot send the calls of 0.3.0 at their full rate, so the third row shows no difference. The target of 10 s is for two cores per voter.

The competing recoveries were not reproduced. With five nodes and 12 busy loops on one core, a restart of the leader started none, before or after the fix; a leader answered after 37 and 31 s.

On 400 separate machines, a leader took 11.6 s, and the registrations another 15 s. [The table](../where-the-time-goes.md#the-fourth-table-9aa21479-on-400-machines) has that run.
