# Wrong clocks on most machines made `prune` delete new data

**Found by** a review against the fault model, with libfaketime on real processes.

**Symptom.** Three of five clocks were 400 days ahead after a load, or behind during it. `prune --older-than 30d` from a correct clock deleted data that was seconds old.

**Cause.** Dates and ages came from the median of the nodes' clocks. Five earlier fixes had added a survey, bounds and uncertain periods to that median, and none could help against a wrong majority.

**Fix.** The client is a second, independent clock at both ends: an age is min(leader, pruning client) − max(leader's date, submitting client's date). That and `--keep-latest` made the median
unnecessary, so it is deleted with its four open bugs. Each other use of it got the weakest clock that keeps its promise.

| Use | Now | Rejected |
|---|---|---|
| A submission without a date | The latest clock in the live nodes' heartbeats, so one right machine suffices. One that is ahead delays the pruning | Refusing it breaks every curl script. Never pruning it fills disks. The cluster's uptime as its age never prunes on a cluster that runs an hour a night |
| A prune without a time | Refused | The leader's clock alone is weaker than the median was |
| Deadlines | Each term counts monotonic time from a random origin below 2^52, and accepts only deadlines within the next day. Another term's passes with a probability of 2 × 10^-8. A fail-over costs a waiting change one more attempt | Inheriting a follower's estimate lags by a probe's delay, and fails after a restart of all nodes. A counter in the log repeats after a rebuild. A clock per node breaks behind a load balancer |
| Keys and request ids | 7 days of a retention clock, which each leader continues from the latest remembered request and writes into its entries. It can only lag | Counts alone: the command line walks a chain of deleted keys, which would grow by one each night |
| Uploads | The node's monotonic clock, which a restart continues from the file's date. A clock that is set forward meanwhile costs only a repeated upload, since no job names the chunk | Beginning the six hours again at a restart was the first version. `UploadDurabilityTest` showed that it breaks the promised expiry, and a cluster that never runs for six hours would keep chunks forever |
| Retries of index builds | The leader's monotonic clock | |
| Dashboard tokens | The leader's wall clock, between the token's issue and its expiry, so a wrong clock mostly ends it early | The retention clock lags, which would prolong it |
| Unfinished exports | Still two clocks: the leader's and the file system's | |
| Displayed dates, a job's waiting time under a new leader | The leader's wall clock | |

`--keep-latest` counts each kind of job separately, and only complete ones. Otherwise a night's load, index build and failed search would evict the last good result.

Entries without `retention_millis` replay as before. Their uncertain periods are frozen in `legacy.UncertainPeriods`, and stand in for the client's date. A new entry does not end an open period, since its leader may be behind.

**Tests.** `WrongClockTest` on real processes; its four tests fail without the fix. `PrunePlannerTest`, `LeaderTimeTest`, `UncertainPeriodTest`.

**Limits.** Two clocks that are wrong in the same direction still delete early: the leader's and the client's or, without a client's date, those of all live nodes.
The client dates a snapshot at its submission, so under a leader that is behind, its age includes the duration of the load.
