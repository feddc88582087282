# A leader that reached only wrong clocks made `prune` delete new data

**Found by** a developer, as the rest of [an earlier bug](minority-sets-cluster-time.md).

**Symptom.** Two of three voters restart with wrong clocks while the three other machines are unreachable. If the clocks are ahead, `prune` deletes new data at once. If they are behind, it later deletes what was created meanwhile.

**Cause.** The bounds of the true time came only from the reached clocks and the predecessor's time. These are also the readings of a healthy cluster that has lost most of its machines.

**Fix.** While fewer than half of the undrained machines answer, two further sources count:

- **The client's clock**, against clocks that are ahead. The command line and the Python client send `client_time_millis`; Java and HTTP callers can. It can only reduce an age. A confirmed time ignores it, so a wrong client does not stop a healthy cluster's pruning.
- **The log**, against clocks that are behind, where the client's clock cannot help because the stored date is wrong. The true time may be as late as that of the last entry, including its error. New entries carry the difference as their error.

**Tests.** `LeaderTimeTest.boundsAgesUnderALeaderThatReachesOnlyWrongClocks`, `ClusterClockTest.boundsTheTrueTimeByTheLogUntilAMajorityConfirmsAnother`,
`PrunePlannerTest.requiresTheAgeByTheClientsClockOnlyWhileTheTimeIsUnconfirmed`, `test_prune_sends_clock_of_client`.

On five processes with fault tolerance 1, `prune --older-than 30d` selected new snapshots in both directions before the fix, and none after it. Old snapshots still went, also with three machines dead and undrained.

**Cost.** `PruneRequest` has an optional field. With most machines down and undrained, a client's clock that is behind, or a last entry that was dated ahead, delays pruning by its error until they are drained or back.

**Open** (`boundsTheTrueTimeIfNoReachedMachineHasKnownItSinceTheLastCommit`). Nothing measures the time between the last commit and the restart, so an age can still be too high by that much.
If the catalog's image covers the whole log, the newest job's date stands for the last commit.
An unlimited error for all unconfirmed dates was rejected by reasoning: a cluster that has lost most of its machines would never prune what it creates afterwards.

**Superseded.** The cluster time and its tests [have been deleted](wrong-clocks-prune-new-data.md).
