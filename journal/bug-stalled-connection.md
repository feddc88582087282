# One stalled connection held up a table export and Python's timeouts

**Found by** the independent tester of the clients.

**Symptom.** When one response of a healthy node took 40 s, so did `export --targets-file` and `wait_for_job(timeout=2)`.

**Cause.** `PieceHedger` repeated no piece until half had arrived, which a single piece never reaches. Python had a socket timeout of 10 minutes for every request, and checked a
deadline only between polls.

**Fix.** Up to four outstanding pieces are hedged at any time. Python has the 30 s of the Java client for requests without graph data, and a poll ends 5 s after the deadline of its wait.

**Test.** `PieceHedgerTest.overtakesSlowNodeWithTheOnlyPiece`, and the two tests of stalls in `test_blocked_calls.py`.

**Cost.** A table of one batch that takes more than a second is computed twice.

**Open.** The request for an export's plan, a `path`, and Python's pieces still wait out the timeout of 10 minutes. The plan of a snapshot's export decodes every cell, so a client cannot tell
a stalled request from a long one: a shorter timeout would fail large exports, and a hedge after 1 s would double the work of each. Both were rejected on paper; the node would have to
send signs of life. `DelayedRequestTest.exportOvertakesStalledRequestForItsPlan` is expected to fail.
