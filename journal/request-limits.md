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

## The cost of uploads

One run of `bin/compare-transfers` on a busy host showed uploads 1.6 times slower than with the JDK's server. That did not
recur. With five nodes and 512 MiB per trial, the medians of four trials were 0.50 s for release 68553c8 and 0.49 s for Netty.
Parquet exports took 0.98 s and 1.15 s in that run, with overlapping ranges, and were not profiled.

The node does use more CPU time. The table has medians of seven alternating trials on one warm node of 4 threads, with chunks of
16 MiB and without TLS. The host had 32 cores and a load average of 80 to 90, so differences under 10% are uncertain.

| Variant | CPU s/GiB, 16 connections | Wall s/GiB, 16 connections | CPU s/GiB, 1 connection |
|---|---|---|---|
| Release 68553c8 | 1.84 | 0.73 | 1.96 |
| Netty, reading the free disk space for each block of 64 KiB | 2.27 | 0.76 | 2.06 |
| Reading it once per chunk (chosen) | 2.14 | 0.71 | 1.90 |
| Also resuming reads at a quarter of the queue, with 16 reads per event | 2.07 | 0.72 | 1.80 |
| Also a queue of 1 MiB instead of 256 KiB | 1.92 | 0.71 | 1.64 |

The lower resume threshold gains less than the noise. The larger queue would exceed the 512 KiB that a request is allowed, and
barely changed the wall time of 16 connections. About 70% of the CPU time is in the kernel, where JFR's samples are mostly file
writes and socket reads. With TLS, two warm trials took 3.5 CPU s/GiB and 1.9 to 2.0 s for the release, and 4.1 CPU s/GiB and 1.7
to 1.8 s for Netty before the change.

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
