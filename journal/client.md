# The client: paused nodes, bulk transfers and start-up time

All times are from a 32-core host that other builds and clusters kept at a load average of 20 to 55, so they are upper
bounds, and comparable only within a table.

## Telling a paused node from a slow answer

A stopped process still accepts connections. A read timeout short enough to leave it quickly would also abort a node that
is decoding a large cell, and sockets have no write timeout at all, so an upload to a stopped node blocks forever.

- Fixed timeouts per kind of request: rejected for that reason, without a trial.
- Hedged requests: rejected without a trial, since they double the work of exactly the slow requests.
- Chosen: an attempt runs on its own thread; for a transfer a virtual one, whose interruption closes the socket. After each second without a
  response, the caller probes `/v1/health` on the same node, and moves on if that takes more than 2 s. The node is then
  tried last for 20 s.

An export of 4.2 M rows from 8 nodes took 1.6 s, and 4.1 s with one node stopped by SIGSTOP, with identical bytes.

## Uploads

Each of 16 threads reads its own range of the file in 256 KiB blocks, so memory does not depend on the chunk size.
`transport-24` went from the page cache to 8 nodes at 2.0 GB/s (one run). Standard input and gzip are first copied to a
temporary file: a lost node takes its chunks with it, and a stream cannot be read twice.

## Exports

Cells must be written in order, and one cell of a depot run can be a gigabyte. With bounded queues in memory, the streams
behind the first would block after a few megabytes: the export would run at the speed of one node, and the blocked
requests would hold memory on the others. So a cell is fetched whole, overflowing into a temporary file, and a failed
transfer is simply repeated. 16 sources of `transport-22` (67 M rows) reached a synced file at 28.5 M rows/s (one run).
The cost was that large cells were written twice; [bounded pieces](exports.md) have replaced this design.

## Start-up

`mst --json` against a closed port, five runs each:

| JVM options | Wall time, s | CPU time, s |
|---|---|---|
| Serial collector | 0.84 to 1.00 | 1.16 to 1.25 |
| and an ahead-of-time cache | 0.54 to 0.61 | 0.91 to 1.03 |
| and only the quick compiler (chosen, except for `load`, `export` and `generate`) | 0.51 to 0.60 | 0.68 to 0.78 |
| Cache, no bytecode verification | 0.50 to 0.57 | 0.93 to 1.08 |

A dynamic CDS archive took 0.60 to 0.70 s where the cache took 0.51 to 0.62 s. The guess that the cache would remove
picocli's start-up was wrong: picocli ships Java 5 class files, which the JVM does not cache, and about half of the
remaining time is spent loading 185 of them and building the command model. Only the named command's model is built.
The script's checksum of the sources costs 0.02 s.

### A small job, end to end

`mst` on 128,091 edges and five warm nodes took 0.95 s, of which the job was about 0.1 s. Medians of seven or nine
alternating runs; each row has its own baseline, since the host's load moved between 11 and 80.

| Change, by itself | Wall time, s | CPU time, s | Kept |
|---|---|---|---|
| Control calls on platform threads | 1.30 to 0.93 | 1.20 to 1.24 | yes |
| No method profiles in the cache | 0.93 to 0.86; 1.05 to 0.85 | 1.24 to 1.01; 1.53 to 1.02 | yes |
| Reflection without generated method handles | 1.19 to 1.12 | 1.20 to 1.04 | yes |
| picocli without closures and SQL or time converters | 1.19 to 1.26 | 1.20 to 1.28 | no |
| picocli rewritten to Java 8 class files, so that it is cached | 0.95 to 0.86; 0.85 to 0.77 | 1.40 to 1.22; 1.02 to 0.93 | no |
| Cache without class linking | 0.85 to 1.03 | 1.02 to 1.29 | no |
| Interpreter only | 0.85 to 0.99 | 1.26 to 0.73 | no |
| 64 MiB initial heap on huge pages | 0.77 to 0.86 | 0.93 to 0.97 | no |
| No checksum of the sources (`java -version` only) | 0.12 to 0.11 | 0.17 to 0.14 | no |

The largest cost was not start-up at all. The class log ended at 0.61 s and the process at 0.95 s: an exiting JVM waits
up to 0.3 s for threads in native code, and the pollers behind virtual threads never leave `epoll_wait`. The runs
against a closed port had hidden this. `load` still pays it, because its uploads need a socket that an
interruption closes.

With profiles in the cache, the JVM compiles the profiled methods at every start, whether or not the command runs them.
Rewriting picocli takes ten lines with `java.lang.classfile`, but 0.08 s does not justify shipping a library with altered
bytecode. What remains is spread thinly: annotation proxies for picocli, and method handles for Jackson's record
constructors, both of which are generated at run time and not cached.

Together, on a new graph (seed 9) at a load average of 66, `mst` went from 1.64 s (1.22 to 2.00) to 1.12 s (0.88 to
1.53), and from 1.58 to 1.04 s of CPU. At a load average of 46 and before the reflection change, `sssp` went from 1.47 to
0.87 s. The final version was not timed on an idle host.

### Over TLS

On separate machines, where TLS is the default, `job show` took 0.9 s. The cache's training run had used plain HTTP only, and
the parser, the JSON mapper and TLS were initialized one after the other. `job show --json` against five nodes with TLS,
nine alternating runs on a shared host at a load average of about 55:

| Version | Wall time, s: best, median | CPU time, s: best, median | Kept |
|---|---|---|---|
| Before | 0.89, 1.13 | 1.17, 1.36 | |
| A: the training run also uses TLS | 0.60, 0.98 | 0.99, 1.13 | yes |
| A, without reading the JDK's trust store | 0.63, 0.88 | 0.91, 1.01 | yes |
| A, with only an X25519 key share | 0.77, 0.90 | 0.96, 1.11 | no: within the noise |
| A, with JSON and TLS initialized on two other threads | 0.51, 0.77 | 1.08, 1.11 | yes |
| All that were kept | 0.48, 0.81 | 0.94, 1.07 | |

Whole jobs on 128,395 edges (scale 15, seed 11) and five warm nodes, against the client of de48592, nine alternating runs while
builds and tests overloaded the host. The job itself took 0.11 to 0.15 s.

| Command | Wall time, s: best, median, worst | Before | CPU time, s: median | Before |
|---|---|---|---|---|
| `sssp` | 0.72, 1.03, 1.22 | 0.65, 0.94, 1.09 | 1.04 | 0.94 |
| `mst` | 0.78, 1.22, 2.36 | 0.79, 1.17, 2.54 | 0.99 | 1.02 |
| `sssp` with TLS | 0.75, 1.15, 1.81 | 1.38, 1.74, 2.87 | 1.40 | 1.65 |

The Prometheus library is not loaded by a client: the cache had 27.0 MB before and after it. The TLS
classes raise it to 35 MB, and all cached classes are linked at every start, so a command without TLS used 0.1 to 0.15 s more CPU
in four of five comparisons. That is the price for the default of real deployments. No run was on an idle host, and only the best
runs are well under a second.
