# Python downloaded pieces repeatedly on a slow link

**Found by** the independent tester of the fix for [stalled connections](stalled-connection.md), which caused it.

**Symptom.** At 4 Mbit/s, a result of 16 MB took 53 to 82 MB of traffic, and two of three downloads failed.

**Cause.** Only a full buffer of 64 KiB counted as activity, and an abandoned attempt read its response to the end.

**Fix.** Any received bytes count, and an abandoned attempt closes its connection.

**Tests.** `test_does_not_duplicate_slowly_arriving_response` and `test_stops_reading_abandoned_response`.

**Cost.** More, smaller reads; not measured.

**The same in Java.** An abandoned attempt, such as the loser of a hedged piece, read its response to the end, since an interrupt does not close the socket of a platform thread.
It now stops at its next read: `FailoverTest.stopsReadingTheResponseOfAnAbandonedAttempt`.
