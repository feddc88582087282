# A refresh's derivation on small machines

**Problem.** On 400 machines of 2 cores, the derivation of a night took 20 s, with 48% idle. On 100 such machines with `transport-29`, at 6062fe0d, it took 20.3 s:

| Phase | Median machine, s | Until all had finished, s | Why the last were last |
|---|---|---|---|
| Listing and opening the files | 0.3 of processor time | 2.8 | 21 supersteps, and cold code on slow machines |
| Parsing | 1.3 | 4.0 | One machine with half of its time stolen |
| Checking the table | 0.1 | 1.1 | 18 supersteps |
| Routing the rows | 3.5 | 7.5 | One slow machine, which had parsed slowly too |
| The table of 20 closures | 0.1 | 0.9 | 29 supersteps |
| Writing the weights | 2.0 | 3.3 | Slow machines' copies |
| Totals and commit | 0.1 | 0.7 | 19 supersteps |

The times are read from samples at intervals of 0.5 s, and the supersteps are counted from the code. An empty superstep cost 30 to 50 ms, since it waits for the slowest of 100 machines to wake up.
So the costs were the work that a slow machine cannot give away, and the number of barriers.

## Blocks per cell

The edge ids of the benchmark have no locality, so one lookup of 200,000 rows had about 20 for each of 9,600 cells. Each such block had a header of 30 bytes, two column encoders, and an object at its receiver.
Over half of the workers' time in the routing and the writing went to these blocks.

A worker now collects up to 4 million rows before it groups them by cell. The blocks of a node's workers then overlap, so the receiver applies each block alone instead of sorting them.

One node of two threads on two cores, `transport-22` in 9,261 cells, with directory shards of the full size; both patched for this. Each build ran twice after a restart, with a profiler.
Its chunks are a quarter of the full size's, so the gain there is smaller.

| | 6062fe0d | Batches |
|---|---|---|
| Bytes between the two workers, per row | 6.8 | 2.8 |
| Workers' processor time, first and second run, s | 9.0, 5.4 | 5.0, 3.7 |
| The compilers' in the first run, s | 8.0 | 4.9 |

## Fewer supersteps

`ShardedRefreshTest` has a shard on each of 65 nodes, and a table of closures. It took **83 supersteps, and then 35**. No check was removed.

| Change | Supersteps saved |
|---|---|
| A failure travels with the values that its superstep gathers; the parser's with the remainders | 7 |
| The files are listed once. After each table, every node only compares its own with that listing | 17 |
| The validators first run as if nothing were found, and one superstep confirms that. Any finding repeats them as before | 10 |
| Totals, maxima and the digest's bits share their reductions; directories without new entries take none | 15 |
| The directory's head is broadcast | -1 |

The division among the rows is counted from the code. A general mechanism that defers every check to the next superstep was not built: the code in between would have to survive invalid rows.

## Slow machines and cold links

None of these can be timed on one host, and they were not timed apart. With them and the batches, but with all supersteps, the derivation took **13.7 instead of 20.3 s** on 100 other machines, and sent 5.0 instead of 7.5 GB of rows. Each figure is one run.

| Change | What it removes |
|---|---|
| A node that parsed at under 70% of the median rate sends its rows to the holders of their directory shards | Its reads of the directory, the grouping, and its frames to all nodes. The second shuffle, which shuffled files already took, spreads that work over about 17 nodes |
| Frames take the grid's other corner if their relay is slow | A relay moves as many bytes for others as for itself. It applies to all collective stages |
| The grid's connections open when the parsing starts | A connection closes after two idle minutes, so every night opened 38 per node in the middle of the routing. A writer's 16 partners are in its column |
| Rank 0 reads the shard table and the overlay during the parsing, and broadcasts them | All nodes connected to the first holder of each |

In that run, the nodes that left their lookups to others still sent only about 20 MB/s, some at a third of their processor time. A worker handled frames only when one of its own was full, and so returned no credit while it grouped a batch
or waited for a lookup. A shard's rows exceed the window, so the slow node waited once for each of its 24 shards. The routing now polls its frames about every 10 ms.
Half of their 60 MB were pages of the directory for other parsers, so remote reads now ask a slow holder last.

Workers also send only the inspections of files that differ from the first, so that a node does not decode 400 equal ones.

With these changes and 35 supersteps, a third set of 100 machines took **10.3 s**, at 766dada5: 1.5 to open the files, 3.1 until the last had parsed and the table was checked, 3.2 for both tables' routing, and 2.5 to write and commit.
The median machine was busy for about 5 s of them. These machines contracted a fifth faster than the earlier ones, so a part of the gain is theirs.

## On 400 machines

**The derivation took 23.0 s at 9aa21479, against 20 s for release 0.3.0 on other machines.** Each is one run. A fifth of these machines parsed slowly, about ten lost half of their time even while idle, and one of those was the leader.

| Phase | Seconds | For what the others waited |
|---|---|---|
| Opening the files | 3.2 | Ten supersteps and cold code. The leader was the barrier's root and rank 0 |
| Parsing | 5.0; the median machine 1.5 | One machine with 70% stolen |
| Checking the table | 1.7 | Eight supersteps |
| Routing, both shuffles | 5.5; the median machine about 3.5 | Two such machines, which sent their rows at about 10 MB/s |
| The table of closures | 1.6 | Eleven supersteps |
| Writing | 5.0; the median machine 1.7 | One machine, which had parsed at full speed and had little stolen time |
| Commit | 1.2 | The leader |

An empty superstep took 150 to 200 ms, five times as long as on 100 machines. Two changes followed, which were not timed:

- **Slow nodes, and with them the leader of a large cluster, are leaves of the barrier's tree.** A root or an inner node wakes up at least twice per superstep, and sends 20 messages.
- Tables without reverse weights and directions skip the check of those, and the maxima share a superstep: 31 instead of 35.

What remains is the slowest of 400 machines in each of three phases. Its own file and its place in every barrier cannot move. Its cells could, if the writing were tasks over routed rows that have a second copy.

## Not built

| Option | Why |
|---|---|
| Routing during the parsing | The slowest parser takes 4 s, and must send its rows afterwards either way. The estimated gain is 1.5 s, but the weights' format and the slow nodes are only known after the parsing |
| Reading the directory or the cells while waiting at a barrier | Only the machines that do not set the pace have that time |
| Weights without their ids | About half of the remaining bytes. It needs a second encoding where the directory lists dropped rows |
| A warm-up of the parser | It would help only the first night of a generated graph, or of restarted nodes |
