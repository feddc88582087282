# Transport: barrier, flow control and failure detection

## Problem

A job runs thousands of supersteps, most of them small, among 1 to 1,000 workers. A few steps move gigabytes.
Heartbeats and Raft share the nodes with both. A lost frame must never produce an answer.

## Decisions

- **Termination by counts.** The barrier carries the number of frames sent to each rank. End markers would cost one
  message per pair of workers. A lost frame leaves a count unmatched, so the superstep cannot return.
- **Credit per pair of workers, reset every superstep.** The window is 8 MiB divided by the worker count (1 KiB to
  1 MiB), and a frame is at most half of it (at most 64 KiB). A single window per sender would not bound a popular
  receiver. The reset means that small supersteps send no credit.
- **Three connections per peer:** control, bulk (payloads over 128 KiB) and exchange. The caller cannot know a
  response's size, so a large response is announced on the control connection and fetched on the bulk one, for one
  more round trip. Priorities on one connection would still queue behind the socket buffer. A flag per method would be
  wrong for Raft, whose calls are usually small and sometimes not.
- **Silence is measured only while something is outstanding:** eight ticks of 500 ms without a byte, acknowledged by the
  I/O thread. A group probes only its barrier neighbors, and an abort floods along the tree, so idle traffic is linear
  in the node count. Ticks, unlike elapsed time, do not blame the peer for a local pause.
- **A group never reconnects.** It keeps its first connection to each member and aborts when that fails.
- **An injected cut holds bytes instead of dropping them,** as TCP does. Dropping messages would create gaps in a
  stream, which no real network produces. The TLS handshake and the closing of a socket still cross an injected cut.

## Measurements

`ExchangeBenchmark 8 4 true` (test sources): 8 endpoints of 4 workers in one JVM, loopback, TLS, on a 32-core
Firecracker VM. The host was shared, with a load average of 9 to 38, so wall times vary by a factor of three and only
CPU time is reliable. Ranges cover three trials after a warm-up, and two processes in the last row. CPU time is the sum
over all threads. A small superstep sends 64 records from each worker to random ranks.

| Variant | Empty superstep, wall / CPU ms | Small superstep, wall / CPU ms | All-to-all, wall / CPU ns per 8-byte record |
|---|---|---|---|
| One root, yield for 30 µs, 2 I/O threads | 0.9-1.4 / 2.7-4.0 | 1.5-2.7 / 14-19 | 2.3-2.9 / 32-33 |
| The same, parking at once | 1.0-1.2 / 2.0-2.6 | 2.6-3.0 / 13-14 | 1.7-2.3 / 28-30 |
| The first, with 1 I/O thread | 0.7 / 3.4-3.5 | 1.0-1.1 / 13 | 1.6-1.9 / 31-33 |
| Eight roots, 32 KiB frames | 0.5-0.9 / 4.7-6.0 | 0.8-0.9 / 13 | 1.5-1.6 / 35 |
| Eight roots | 0.6-0.7 / 4.8-4.9 | 0.9-1.1 / 12-13 | 1.6-1.7 / 30-33 |
| **Eight roots, small frames deferred** | 0.5-1.4 / 4.6-5.1 | 0.7-2.0 / 6.2-7.2 | 1.4-3.2 / 28-32 |

One node of 32 workers, without sockets, took 0.5 to 0.7 ms per empty superstep and about 10 ns of CPU per record
(hashing, `beginRecord`, `putLong` and the handler).

- Wrong guess: that 80 µs round trips would give a barrier near 150 µs. Waking a thread costs about 27 µs of CPU on
  this VM (0.85 ms for 32 parked workers), and the system time was as large as the user time.
- Hence frames under 4 KiB wake nobody before the release, and the last worker of a node sends them in one burst. That
  halved the CPU time of a small superstep.
- Eight roots exchange their contributions directly: one network hop instead of two, for more CPU time in an empty
  superstep (56 messages instead of 14). At a round trip of 1.8 ms the hop matters more. Above eight nodes there is
  one root, since several would add a hop.
- Yielding before parking shortens small supersteps for little CPU time. Pure spinning was not measured.

The grid and the later window sizes are in [thousand-nodes.md](thousand-nodes.md).

A test of a healed link failed in 4 of 48 runs under load. The link carried data again, but the acknowledgment waited
for the receiver's next tick, and the sender's eighth tick came first. The first message after a gap is now acknowledged
at once.

## Not done

- Incoming frames are new arrays; only outgoing buffers are pooled.
- Nothing was measured on an idle host or between machines.
