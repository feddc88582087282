# One stalled connection held up a table export and Python's timeouts

**Found by** the independent tester of the clients.

**Symptom.** When one response of a healthy node took 40 s, so did `export --targets-file` and `wait_for_job(timeout=2)`.

**Cause.** `PieceHedger` repeated no piece until half had arrived, which a single piece never reaches. Python had a socket timeout of 10 minutes for every request, and checked a
deadline only between polls.

**Fix.** Up to four outstanding pieces are hedged at any time. Python has the 30 s of the Java client for requests without graph data, and a poll ends 5 s after the deadline of its wait.

**Test.** `PieceHedgerTest.overtakesSlowNodeWithTheOnlyPiece`, and the two tests of stalls in `test_blocked_calls.py`.

**Cost.** A table of one batch that takes more than a second is computed twice.

## Plans, paths and Python's pieces

**Symptom.** These still waited out the timeout of 10 minutes, behind a proxy that dropped one request or its response.

**Cause.** A client could not tell a stalled request from a long one. A shorter timeout would fail large exports, and a hedge after 1 s would double the work of each.

**Fix.** The health probe carries the request's id, and the node says whether it is receiving or executing that request. After 2 s without that and without response bytes,
both clients send the request on another connection too, and take the first outcome. An upload gets 30 s, as does a stream of Python that has begun, which is resumed instead.
Each stall multiplies the time by 8. The only change that is duplicated is the poll of a server-side export, where a duplicate's `BUSY` counts as an unanswered attempt.
`cluster rebuild` keeps its 10 minutes, since it must not run twice at once.

**Test.** `DelayedRequestTest.exportOvertakesStalledRequestForItsPlan`, `ApiServerTest.reportsRequestAsActiveUnlessItWaitsForTheClient` and `test_blocked_calls.py`.

**Cost.** Behind a load balancer a probe may reach another node, so a long read can be duplicated up to three times, and a silent stream resumed. The duplicate of an upload stays until it expires.

## Python's wait on a paused node

**Symptom.** A tester saw a wait return 8.6 s after its timeout. With a paused node and a timeout of 21 s, a developer measured 14.6 s.

**Cause.** The deadline bounded the request, but not its probe of up to 10 s.

**Fix.** It bounds both. The test is `test_wait_ends_at_its_timeout_during_unanswered_probe`.
