# The Python client: libraries, types and transfers

## Libraries

urllib3 is thread-safe, pools connections and checks `Content-Length`. pydantic parses the responses, pyarrow decodes the
pieces, and tqdm draws the bars. httpx and asyncio were not tried: a synchronous API must also work inside a notebook's event
loop. A client generated from the OpenAPI document would cover none of the hard parts: fail-over, uploads and pieces.
Formats, column names and filters are left to the nodes. Only the listing of a directory and the retry rules repeat the Java client.

## Exact values

pandas' default conversion turns an int64 column with one null into float64, which rounds distances above 2^53, and a
decimal column into Python objects. All DataFrames therefore keep their Arrow types, so that a column's type does not depend on
whether some target was unreachable. A float is refused as a vertex id for the same reason.

Two cases could have given wrong rows without an error:

- The API reads `"sources": []` as all sources, so a Series that a filter had emptied selected everything. The client refuses it.
- A forked process inherits the pooled sockets, and could read another process's response. Pools are kept per pid.

## Paused nodes

As in the Java client, an attempt runs on its own thread while the caller probes the node's health. Client CPU time per
`get_distance`, over two runs of 200 calls:

| Attempt runs on | CPU, ms |
|---|---|
| A new daemon thread (chosen) | 2.5 to 2.6 |
| A `ThreadPoolExecutor` | 1.5 to 1.6 |
| The caller's thread, without probes | 1.2 to 1.4 |

The interpreter joins an executor's threads at exit, so one request to a paused node would block the exit until its socket
timed out; and a pool does not survive a fork. One millisecond did not justify a custom pool, since many distances are one table request.

## Each feature beside the command line

Five nodes of three threads on loopback without TLS, on a shared 32-core host at a load average of 20 to 310. Seconds, as the
median of three alternating runs. The graphs are `transport` with seed 41: scale 15 (128,373 edges) and scale 23 (33.1 M edges,
656 MB). The command's time includes its JVM's start, 0.4 to 1.1 s here, and it writes a file where Python returns a DataFrame.
Python's time is that of a call in a running interpreter; a whole script for one distance took 0.55 s where the command took 0.40 s.
These runs did not check the answers; the tests do, through the same calls.

| Feature | Small: command | Python | Large: command | Python |
|---|---|---|---|---|
| Load a text file | 3.24 | 1.06 | 15.9 | 14.1 |
| Load a DataFrame | | 1.29 | | 11.9 |
| 500 sources | 2.71 | 0.75 | 1.56 | 0.91 |
| Forest | 1.59 | 0.24 | 0.62 | 0.18 |
| Distance | 1.11 | 0.016 | 0.40 | 0.010 |
| Path | 1.42 | 0.047 | 0.64 | 0.024 |
| Table of 500 sources by about 1,000 targets | 1.06 | 0.22 | 2.16 | 1.11 |
| Within a distance | 2.14 | 0.049 | 0.69 | 0.039 |
| Nearest source | 2.87 | 0.35 | 1.36 | 0.69 |
| 8 sources to a DataFrame | | 0.054 | | 1.01 |
| 8 sources to Parquet | 1.85 | 0.054 | 1.65; 1.91 | 1.92; 1.29 |
| 8 sources to CSV (large: 1.45 GB, five runs) | 0.90 | 0.043 | 3.98 | 4.37 |
| 8 sources, exported on the nodes | 1.80 | 0.089 | 1.48 | 0.71 |
| The forest's edges | 1.59 | 0.062 | 1.73 | 0.62 |
| Verify one source | 1.00 | 0.23 | 0.99 | 0.27 |

One large load by the command and one from the DataFrame took 55 s, at the highest host load; the cause was not examined.

The worst gap was CSV. The first version streamed `POST export` through one node, which needs no logic in the client, and
took 8.1 s (5.0 to 10.6) beside the command's 4.0 s (3.4 to 5.6). Fetching the pieces from all nodes and dropping their headers
takes 4.4 s (3.2 to 7.2). An earlier series of three runs had a median of 7.2 s for the new version, so the spread on this
host is as large as the gain. A window of 128 MiB took 3.8 s where 512 MiB took 2.3 to 2.7 s. Parquet still streams through one
node: it matched the command here, and joining pieces would repeat the nodes' footer rewriting.

The second gap was `DataFrame.pivot` on Arrow types. With one Arrow sort and a slice per target, the client's CPU time for
the table fell from 0.38 to 0.11 s on the small graph, and from 0.66 to 0.37 s on the large one.
