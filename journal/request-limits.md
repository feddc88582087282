# Bounding what requests take from a node

**Problem.** Nothing bounded a request before its handler ran. Measured on five nodes of 512 MiB and 2 threads, on a shared
and loaded host, so the times show only orders of magnitude:

| Load | JDK server, no bounds | Now |
|---|---|---|
| 2,100 half-sent requests without a token | The next connection is reset | It is served |
| 40 bodies of 16 MB with 4 million ids each, to one node | 30 refused after the heap ran out, in up to 58 s; 10 timed out; `health` took 12 s | 1 served, 39 `BUSY` in 0.3 s |
| 40 tables of a million targets, over all nodes | 18 served in up to 75 s, 21 out of memory, 1 timeout; 2 leader changes; `health` took 15 s | 15 served in up to 4 s, 25 `BUSY` in 2 s; no leader change; `health` took 0.1 s |
| 150 depots `D0` to `D149` among 22,500 ids of 200 bytes | Out of memory on every retry | 705 MB exported |

24 command lines that asked for such a table at once all got the same file, by retrying.

## The server

The JDK's server reads a request's headers on a handler thread, has one connection limit and one timeout for a whole
request, and offers no way to close a chosen connection. Raising its limit would only trade connections for threads. Netty
parses headers without a thread. Handlers still block on platform threads: they encode for tens of milliseconds, and
virtual threads on a one-processor node would keep `health` waiting behind them. The I/O threads are not those of
the transport, which carry the heartbeats.

A timeout alone does not protect the connection limit, since a client can refill it at once. So whenever the node waits for
a client, the connection has a deadline, and at a limit the earliest deadline loses. The same rule frees a thread from a
stalled body.

Netty closes a plain connection to a TLS port without an alert, which both clients use to report a wrong configuration. The
listener sends it.

## Memory

The size of a body says little about its parsed form: `1,` is 2 bytes, and about 46 as a `String` in a list. Three changes
work together.

- Lists of ids are packed in two arrays, and resolved in primitive arrays with bounded calls. Before, a target was also
  boxed three times and entered in two hash sets. The collector's pauses follow the number of live objects.
- A pass over the tokens prices a body before it is parsed, so `[{},{},…]` costs what it will take.
- Bytes count as they arrive, and never wait. Reserving the `Content-Length` first would make better use of bandwidth, but then
  two clients that send only headers would hold the pool. When the pool is full, the request that asks is
  refused and frees its part, so one always gets through.

Spooling bodies to disk, as nginx does, was not built: it fails when the disk is full, which is when deleting must work.

Received bodies, parsed bodies, encoders and responses have separate pools, which a request enters in one order, so
none waits for memory that it holds itself.

A wrong guess was that only requests with bodies needed a bound. 200 concurrent `GET`s of one job with 20,000 sources of 200
bytes each decoded its details: 2 were served, 182 timed out, and the leader changed. Now a request waits for a job by its
status alone, four decode at once, and readers of a finished job share one description. All 200 were served within 5 s, with
no leader change, although one `health` request took 2.7 s.

## Pieces

The size of a row was estimated from the depots' ids, and a piece was at least one source in one cell: 512 MiB with the longest
ids. Assuming the longest possible id would make ordinary pieces 50 times too small, and the snapshot stores no statistic
of its ids. So the plan asks a holder of each cell, which cuts by the real lengths and splits a single source's rows if it must.
The question is skipped where integer ids give one piece whatever their length, which covers one-source exports and ordinary
tables.

Other cuts give other part files, so an export that the previous release left unfinished must not be resumed. The staging
directory's name now has a version.
