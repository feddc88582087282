# A slow link was not always named

**Found by** `GrayFailureCampaignTest`, which failed in one of two runs after the [changes to the depot run's tail](../dataflow-tail.md). No release had it.

**How it showed.** A machine that sent 500 kB/s stayed `up` through 500 small depot runs of 0.3 s each.

**Cause.** The leader checks a link only after a node has reported a late peer, here for a late answer to a query between candidates. Two changes each made that rarer; they were not tested apart.
The first chunk of a value moved to the bulk connection, so no answer queued behind it. And the allowance for a peer's earlier pauses delayed the report together with the takeover.

**Fix.** A peer that is not named as slow is reported after the common timeout, and only the takeover waits for its allowance. Clusters of up to 64 nodes request first chunks on the control connection again.

**Test.** That campaign, which then passed four times in a row. It does not fail every time without the fix.

**Cost.** A machine that pauses is checked as often as in 0.3.0.
