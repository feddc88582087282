# A follower acknowledged an entry after it had voted in a later term

- **Found by** a reading of Ratis's commits after 3.3.1 (RATIS-2644, in no release).
- **Symptom.** Two voters were cut off from the leader and one follower, and a debugger stalled the fifth voter's append for a second. An acknowledged job was lost, 3 times of 3.
- **Cause.** Ratis releases its lock between the term check of an append and the write. A vote in between compares a log without the entry, and the append then still reports success.
- **Fix.** `EndpointRpc` runs appends, snapshot chunks, votes and forced elections under one lock. A vote waits for it for at most the leader timeout. Pre-votes change nothing, and take no lock.
- **Rejected.** Checking the term again after the append, as Ratis now does. A vote compares the logs *before* it raises the term, so a vote thread that stalls between the two lets the whole append
  and its check pass. Letting a vote share the lock that refuses concurrent appends: the new leader's first append would often fail, and be repeated 150 ms later.
- **Test.** `StalledAppendTest` suspends that thread of a real process at a breakpoint, until a candidate has won or has had to stand again. Without the lock, the term changes during the append.
- **Cost.** One uncontended lock per append. A voter whose disk hangs in an append grants no vote; it could not have stored one.

## Ratis's other server fixes up to 2026-12-31

Read, not reproduced.

| Issue | Effect here |
|---|---|
| 2834: a transfer of leadership that fails at once stays pending, and the leader refuses writes | Possible when the call to the successor failed before Ratis looked at its future. That call now returns a refusal, so the transfer times out (`EndpointRpcTest`). It remains possible if the transfer starts in the instant in which Ratis replaces a crashed sender |
| 2761: an election raises the term under the wrong lock | A concurrent vote or append ends that election, so its own vote never counts. No metadata file is read again |
| 2646: a leader steps down late | It cannot commit meanwhile, and reads confirm the term with a quorum |
| 2843: stale cache of followers | The cache is used only by a leader that is removing itself, and old match indexes only delay a commit |
| 2821, 2902, 2906: races of the sender, and of queued writes | One thread sends to each follower; appends are serialized, and flushed before the next |
| 2645, 2647, 2719, 2731: failed writes and stuck shutdowns | `RatisWatchdog` and the timeout of `stopServer` cover them |
| 2717: size accounting of an entry | The buffer has 4,096 spare bytes |
| 2377, 2714, 2795, 2831, 2845, 2846, 2854, 2872: reads and leases; 2722, 2806, 2814: `preAppend`, listeners, retries | Unused |

One gap of the same kind is in Ratis's latest code too: an election's thread calls `changeToLeader` outside the lock, and that checks the role but not the term. It needs that thread
to stall at this call while the member becomes a follower and, an election timeout later, a candidate again. It is [guarded too](election-without-votes.md).
