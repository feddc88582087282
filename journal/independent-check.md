# Independent check of the promises

The fault tests share their authors, oracles and host with the product. This check was written from the documents
alone, by a model that wrote none of the product, and ran on separate virtual machines, where a power loss really drops
unsynced writes. It found no wrong answer, no lost snapshot or job, and no stall.

## Promises and checks

| Promise | Check on the record |
|---|---|
| P1: a loaded snapshot survives two machines and never changes | It is found, with the oracle's counts, until its deletion is requested. At the end each remaining snapshot gives Kruskal's forest. |
| P2: an acknowledged job is never lost | No `NOT_FOUND` before its deletion is requested, no `cancelled` without a request, and every job is terminal at the end. Any failure other than `INPUT_LOST` counts as a violation. |
| P3: exact results for one snapshot | Every summary, distance and export equals Dijkstra's or Kruskal's. Names are deleted and reloaded with other graphs. |
| P4: results reread identically; none is partial | Equal requests give equal SHA-256, through HTTP and the CLI. Terminal states never change. An incomplete job has no summary or rows. |
| P5: refusal instead of a stall | A burst of 120 submissions by one user gets `BUSY` for the excess, and all accepted jobs complete. |
| Linearizable reads | A read that starts after a terminal state or a deletion was observed agrees with it, on any node. |
| Idempotency keys | One key gives one job, and the final list has no unacknowledged job of the HTTP clients. |
| Recovery, repair and replacement need no operator | Five voters and `under_replicated_count` 0 return after each fault, with only `deltaspan node` restarted. |
| Beyond two losses, errors and no short result | Every successful response is still checked. |

## Method

Eight servers (2 cores, 8 GiB, AMD EPYC) were set up as in `docs/cli.md`, with TLS. A ninth machine ran 24 client
processes in Python with uneven request rates, node choice and result popularity. They loaded, submitted, cancelled,
read, exported and deleted; about a fifth of the loads and a twentieth of the exports used the CLI. They dropped the
response of 15% of the submissions on purpose and repeated them. Each request and response was recorded with its
times; an export as its SHA-256, row count and an order-independent digest.

The inputs were 14 graphs: twelve of 30 to 250,000 vertices (directed or not, integer or decimal weights, 62-bit ids,
zero weights, ties, loops, parallel edges), `transport-19` and `kronecker-16`. The oracles share no code with the
product. The client and checker are not in the repository.

**The checker can fail.** Eight single changes to the records of rounds 1 and 3 were each reported: a wrong distance,
a short export, changed export bytes, a lost job, a stale state, a wrong forest weight, a lost snapshot, and a second
job for one key.

## Results

Each round used a new cluster. Counts are at the final audit, before the losses beyond the tolerance.

| | Round 1 | Round 2 | Round 3 |
|---|---|---|---|
| Commit | `cf15a35`, no index | `c06ee01` | `cebe95e` |
| Requests | 51,195 | 13,143 | 15,688 |
| Jobs acknowledged over HTTP | 4,475 | 1,240 | 1,451 |
| Complete / cancelled on request / `INPUT_LOST` | 4,043 / 377 / 55 | 1,139 / 77 / 24 | 1,340 / 76 / 35 |
| CLI loads | 184 | 57 | 56 |
| Exports checked (repeated ones) | 6,678 (2,781) | 2,073 (901) | 2,438 (1,038) |
| Rows checked, millions | 887 | 245 | 329 |
| Distances checked | 12,090 | 3,030 | 3,515 |
| `BUSY` responses in the burst (slowest) | 56 (0.4 s) | Not run | 39 (0.9 s) |
| Longest interval under load without a completed query | 26 s | 15 s | 17 s |
| **Violations** | **0** | **0** | **0** |

The longest intervals were all at a power loss of the whole cluster.

| Fault under load | Round 1 | Round 2 | Round 3 |
|---|---|---|---|
| Power loss of two machines | 1 | 1 | 1 |
| Power loss of all machines | 1 | | |
| The same, with two disks rolled back | 1 | 1 | 1 |
| Leader paused for 6 to 15 s | 1 | | 1 |
| Leader killed and wiped | | 1 | |
| Two machines cut off | 1 | 1, one-way | |
| One-way partition of the leader | 1 | | 1 |
| Partition between two nodes only | 1 | | 1 |
| Full disk on the leader and another node | 1 | | 1 |
| Disk at 20 operations/s; link with 200 ms and 5% loss | 1 each | | 1 each |
| One bit flipped in every blob of two machines | | 1 | |
| Clocks off by +10 days (the leader) and -3 days | | 1 | |
| Leader drained | | 1 | |
| Leader and another voter destroyed | 2 | | 2 |
| Machines replaced | 4 | | 2 |

Full redundancy returned about 30 s after the first destroyed pair, under load, in both rounds.

**Beyond the tolerance.** With three machines killed at once and a majority of the voters left, round 1 gave 597
correct responses, one `UNAVAILABLE` and six exports cut off without their final chunk. In round 3 the same fault
happened to leave a copy of every sampled part, and 372 responses were correct. Without a majority (rounds 2 and 3),
every request that reached a live node failed with `UNAVAILABLE`. After the restart in round 3, full redundancy
returned in 6 s and 411 more responses were correct.

## Findings

1. **The HTTP manual said to upload to any node.** An `excluded`, draining or drained node accepts the chunk, and the
   load then fails with `INPUT_LOST` although no node was lost. The manual now says to choose nodes that are `up`, as
   the CLI does. The checking client kept choosing any node, which explains most of its `INPUT_LOST` loads. Refusing
   such an upload would be better, and is not done.
2. **Healthy machines are excluded after a power loss elsewhere.** About 10 s after two nodes had restarted, a replica
   write to each failed with a connection reset. The likely cause is an idle connection to the previous process, which
   a power loss does not close. Each reset cost an attempt and excluded one end for 30 s, so three of eight machines
   were excluded at once. Only time is lost. It was not fixed at `cebe95e`; one retry on a new connection should do it.
3. **The CLI depends on the addresses in `client.json`.** With all three listed machines destroyed, a command exits with 4
   although the cluster works. This is as documented; list more than three addresses.

Not covered: `BUSY` or `INSUFFICIENT_CAPACITY` from memory and disk estimates, the 3-minute stall bounds, more than two
rolled-back disks, float64 weights, several nodes per machine, and jobs of many steps under faults.

## Timings

`generate transport --scale 22 --seed 5` (4,194,304 vertices, 16,547,814 edges, 48 cells) on the eight servers at
`cebe95e`, without other load. The network is tunnelled and uses the servers' cores, and processor speeds vary between
virtual machines, so these are not comparable with the single-host figures. Times are the jobs' `elapsed_seconds`; a CLI
command took 1.1 to 1.4 s more on the client machine.

| Job | Seconds |
|---|---|
| Generate and load | 17.4 |
| Index | 6.5 |
| 500 depots, three runs in order | 3.86, 1.41, 1.33 |
| 500 depots, a machine (not the leader) killed after 0.75 s; two attempts | 2.34 |
| Tree, three runs in order | 0.78, 0.28, 0.37 |
| `verify` of the tree | 0.93 |
| `verify` of all 500 depots: the third run; the run with the kill, on seven machines | 35.9; 45.8 |

Every `verify` reported valid, and all four depot runs had equal summaries, as had the three trees. After the faults of
round 3, the tree and a sample of the depots were verified again. The tree was not timed with a kill.

# Second check: the features added since

Again written from the documents by a model that wrote none of the product, with a new client, oracles and checker that
are not in the repository. It ran on **one shared host**, pinned to 12 cores, so SIGKILL kept the page cache and no missing
fsync could show. It found no wrong answer, no lost snapshot or job, and no stall, and one wrong refusal.

## Further promises and checks

| Promise | Check on the record |
|---|---|
| P1 to P5, linearizable reads, idempotency keys | As above; forests are compared edge by edge |
| Every input format gives the same snapshot | Loads of CSV, gzip, zstd and Parquet, cut at random offsets, have the oracle's counts, distances and forest |
| Three upload copies survive two machines; the CLI and Python upload again | `INPUT_LOST` is accepted only for an HTTP load with `copies=1` |
| Text ids return as they were read | Ids such as `01`, `-5#0`, `Zürich, "3"` and `港 4` in every output |
| The index, lanes and boundary-only results are exact, float64 too | Jobs of 1 to 70 sources run side by side, a third with `no_index` |
| A route is shortest and follows the edge-id rule | Each edge exists and is tight, and has the lowest id where rule 1 applies. Rule 2's choice is not checked |
| Filters and `nearest` combine; ties go to the earlier source | Row count and an order-independent digest, for six ways to export. Row order is checked only by equal bytes |
| HTTP, the CLI and Python write the same bytes | Equal SHA-256 for equal requests |
| A server-side export is whole | `_SUCCESS`, the manifest's names and sizes, and the parts' rows |
| Every node refuses a revoked token within 5 s | Tokens are revoked during each fault, and the impaired nodes are polled. A valid token is never refused, and cannot delete another user's job |

The ten graphs had 39 to 409,000 vertices: grids with and without hubs, two power-law graphs and random ones, with zero
weights, ties, parallel edges and loops. **The checker can fail:** it reported each of eight planted changes in both
rounds (a distance, a route's edge, nearest rows, export bytes, a lost job, a second job for a key, an accepted revoked
token, a snapshot's count).

## Results

| | 8 to 10 nodes | 72 to 73 nodes, four per machine |
|---|---|---|
| Commit | `5013a92` | `cbe9a0d` |
| Clients; records | 11; 15,692 | 7; 8,533 |
| Faults (with the leader) | 17 (10) | 9 (5) |
| Two machines restarted with intact / old / empty / damaged disks | 3 / 3 / 3 / 3 | 2 / 1 / 1 / 2 |
| Two machines paused; one node paused | 3; 0 | 1; 1 |
| A node added, and two machines killed within 2 s | 2 | 1 |
| Queries complete / cancelled on request / failed | 558 / 17 / 0 | 130 / 5 / 0 |
| Jobs with a repeated step | 37 | 18 |
| Loads complete / `INPUT_LOST` with one copy | 89 / 1 | 28 / 0 |
| Exports (nearest, server-side); million rows | 755 (156, 109); 82 | 182 (40, 25); 18 |
| Routes; distances | 409; 305 | 113; 78 |
| Uses of a token more than 5 s after its revocation; accepted | 6,751; 0 | 4,615; 0 |
| `BUSY` in a burst of 110 | 40 | Not run |
| Longest interval without a completed job | 6 s | 11 s |
| **Violations** | **0** | **0** |

The token counts include requests to nodes that were down. Each damaged pair was wiped afterwards, because undetected
damage counts as a loss. The added nodes ended with 470 and 863 blobs beside 408 to 834 on the others.
`bin/fault-test --seed 80617 --minutes 7` at `5013a92` injected 89 faults of 16 kinds, with 8,299 events and no violation.

Not covered: link faults above 64 nodes, TLS, real power losses, an index of more than two levels, and graphs with more
cells than 24, so most of the 72 workers had no cell in a query. That lanes and a second index level were used is
inferred from `relaxations_per_arc` below 1 and from the index's part count. Commits after `cbe9a0d` were not checked.

## Findings

1. **Short routes on a power-law graph were refused** with `INSUFFICIENT_CAPACITY` if some weights were zero, in a trial
   run before these rounds. `5013a92` fixes it; see [routes](routes.md#retained-arcs). On five nodes of 900 MiB, 18 of 54
   routes were refused before and none after.
2. **Those routes are slow.** Their median was 0.2 to 0.6 s without faults, up to 3.4 s on a cold cluster, and 1.7 s
   (at most 9.2 s) in the first round, where the cores were overloaded. This is not fixed.

## Review of the tests that were changed after failures

`cbe9a0d` has the changes in the last column.

| Change | Measured | Opinion |
|---|---|---|
| `ForestBalanceTest` ignored rounds below 8 KiB, not 4 | It passes at 4 KiB; the largest imbalance is 1.75 with either | Not needed now; 4 KiB is restored |
| Its bound without combined candidates fell from 4 to 2 | 9.3 | No cause; 4 is restored |
| `ScaleFailureTest` without lookahead: from above 1.5 to above the run with all remedies | 1.63 and 1.38 | No cause; 1.5 is restored |
| Without both remedies: from above 2 to above 1.5 | 1.96 | Justified: 2 was no requirement. It must now also exceed both runs with one remedy off (1.69) |
| `BenchmarkCommandTest`: from at least 1,000 supersteps against fewer, to a factor of 4 | 771 and 34 | A ratio is the better check, but 4 was loose. It is now 10, and the bound of 1,000 on the adaptive run is back |

No limit on a run with all remedies was loosened in `ScaleFailureTest`.

# Third check: spilling loads, wide sweeps and partial sweeps

Again by a model that wrote none of the product and read none of its source, with a new client, oracles and checker that
are not in the repository. It found **no wrong answer and no lost snapshot or job**, and two faults of availability, which
`71d16d8` fixes.

## Method

The promises are those of the first check. In addition, a route must equal the oracle's edge by edge under both rules of
`docs/results.md`, and a snapshot must refuse deletion while a result pins it. Sixteen clients with uneven rates, node choice and
result popularity used HTTP with TLS and sometimes the CLI. Two more loaded and queried `transport-22` (16.5 million edges).

The other seven graphs had 594 to 314,000 vertices: four grids with hubs and a zero-weight region (integer, large integer,
decimal and float64 weights; one directed), a directed and an undirected power-law graph, and a random one with text ids.
Jobs were trees, or had 1, 5, 16, 70 or 300 sources, about a fifth with `no_index`. Tables had 1 to 150 targets.

**The checker can fail.** It reported each of twelve planted changes, in a rehearsal and in round 1: a distance, a route's
edge, a table's row, a short export, export bytes, a summary, a forest's weight, a lost job, a stale state, a second job for a
key, a lost snapshot and a deleted job that reappears.

## Results

| | Round 1 | Round 2 | Round 3 |
|---|---|---|---|
| Commit | `f94efa1` | `71d16d8` | `71d16d8` |
| Nodes | 8 machines of 2 cores, 2 GiB heaps | The same, new | Two clusters of 8 processes on one overloaded host; 512 and 112 MiB |
| Jobs acknowledged over HTTP | 596 | 585 | 467 |
| Queries complete / cancelled on request / failed | 528 / 29 / 4 | 531 / 20 / 0 | 428 / 11 / 0 |
| Loads complete / `INPUT_LOST` | 43 / 7 | 40 / 8 | 35 / 4 |
| Exports (tables; repeated ones); million rows | 4,260 (2,073; 2,049); 228 | 2,887 (1,061; 1,696); 299 | 2,965 (1,025; 1,880); 249 |
| Routes (with a zero weight); distances | 1,232 (1,081); 844 | 597 (527); 382 | 541 (459); 432 |
| `BUSY` in a burst of 120 (slowest) | 56 (1.3 s) | 56 (0.2 s) | 56 in each (1.5 s) |
| Longest interval without a completed job | 38 s, and two outages | 27 s | 62 s |
| Three machines killed: exports correct / `UNAVAILABLE` / cut off | 98 / 8 / 16 | 84 / 12 / 25 | 195 / 16 / 29 |
| **Wrong answers, lost snapshots, lost jobs** | **0** | **0** | **0** |

| Fault under load | Round 1 | Round 2 | Round 3 |
|---|---|---|---|
| Two machines lose power (round 3: SIGKILL) | 2 | 1 | 3 |
| All machines do; of those, with two old or empty disks | 4; 1 | 2; 1 | 4; 3 |
| Two machines return with old, empty or damaged disks | | | 2 each |
| Leader paused (round 3: two nodes) | 1 | 1 | 3 |
| Partition: one-way; pairwise; two machines cut off | 1; 1; 1 | 1; 1; 0 | |
| Full disk; disk at 20 operations/s; link with 200 ms and 5% loss | 1; 1; 1 | 1; 1; 0 | |
| Leader and another voter destroyed, then replaced | 1 | 1 | |

`transport-22` was loaded twice with spilling: on one small node in round 1, followed by a power loss of all machines, and on
seven nodes of 76 MiB at `71d16d8`, after a kill. Both snapshots gave the oracle's distances and forest.

The checker's other reports were examined one by one:

| Report | Cause |
|---|---|
| Round 1: four failed jobs | Finding 3 |
| Round 1: two CLI loads exited with 4 | The second outage, of 132 s: the check's script had restarted only the two rolled-back voters, which rightly served nothing |
| Round 2: 120 submissions got `NOT_FOUND` | The client named a snapshot whose load had failed. The burst was repeated on one that existed |
| Rehearsal: three CLI loads exited with 4 | No node was running, so this is as documented. The checker now accepts it if no node answered any request meanwhile |

## Findings

1. **A node that ran out of heap stayed `up` without serving HTTP** (rehearsal at `1420e15`, 112 MiB). The error had ended its
   HTTP dispatcher, and the cluster reported full redundancy. Since `71d16d8` the process exits. In a further run at 80 MiB,
   three nodes exited with the new message and the other five kept serving; two loads that no longer fitted failed with that reason.
2. **A power loss 2.5 minutes after the set-up stopped the whole cluster** (round 1's first outage). `credentials.json` had been
   copied as the manual says, nothing had synced it, and it was empty on every machine. No node started until it was copied
   again. Since `71d16d8` a node syncs it, and round 2 recovered from a power loss 25 s after the set-up.
3. **One small node fails jobs that the others could run.** With 280 MiB for 16 threads beside seven nodes of 2 GiB, four jobs were
   accepted and failed 8 to 26 s later with `INSUFFICIENT_CAPACITY`. The guarantees allow it, but a refusal, or steps without that
   node, would be better. This is not fixed.
4. **Unexplained:** at 112 MiB, a connection between two running nodes closed once without an injected fault or a logged cause.
   A load then failed with `INPUT_LOST`, probably because its chunk's last copy was on the node that steps now left out.

Not covered: Parquet, server-side exports, tokens, drains, clock skew, more than eight nodes, processors without AVX-512, a full
disk or a power loss during a spill, and the 3-minute stall bounds. The checker accepts any `INPUT_LOST`; each followed a fault.
That a job used wide rows, lanes or a partial sweep is inferred from the documented thresholds.

# Fourth check: the upgrade, true redundancy, placement groups and the last resort

By a model that wrote none of the changes, with a new client, oracles and checker that are not in the repository. The checks were
written from the documents; the source was read while they ran. It found **no wrong answer, one loss of data and three
faults of availability**. All four are fixed.

## Further promises and checks

The promises of the first check apply, and these:

| Promise | Check | Outcome |
|---|---|---|
| A rolling upgrade is refused and changes nothing | The new build on a voter and a worker; names, modes, times and SHA-256 of all files | Exit code 2, no change, and the release rejoined |
| Everything survives the full stop | 346 jobs, some unfinished; tokens; a key of the release | All complete and exact. The 66 exports made with the release have the same SHA-256 |
| The depot run passes on the upgraded cluster | Every row of 500 depots on `transport-20` | Equal to Dijkstra's |
| A cluster that the release cannot start, starts | 3,036 jobs of 500 depots, restarted on 512 MiB: `OutOfMemoryError` | It served after 21 s, and had moved all details 15 s later. Two voters were then wiped, and every job was readable and exact in its sampled sources |
| `redundancy full` means that any two machines can be lost | Voters are wiped within 0.5 s of a full status | See the faults, and finding 1 |
| A zone can be lost | Three zones of three machines, added to existing data; the leader's zone is wiped | Twice, without a lost part |
| Full disks allow a restart, reads and deletions | At most 100 KB free on every disk, under load | A leader within seconds, 200 deletions, submissions refused; finding 3 |
| The last resort loses nothing that survives | All addresses changed; later again, with one log of five and three wiped disks | Finding 2. After its fix, all 814 recorded jobs reread, and the cluster was suspended until `resume` |
| Pages equal the unpaged list | Pages of 100 among 3,064 jobs | Equal; median 35 ms, at most 98 ms |
| Keys, roles, revoked names, the dashboard's token | 48 assertions, among them 22 requests with each of five tokens, and 32 racing submissions | All hold |
| Requests cannot take a node down | On the leader (2 GiB): 40 bodies of 16 MB, 40 tables of a million targets, 40 exports, 24 uploads of 60 MB, 2,100 half-sent requests | Only 200 and 429; no change of leader; the slowest status took 1.2 s |
| Safe defaults | 200-byte ids on 512 MiB; `>>` and a 0600 file in the CLI and Python; modes after the upgrade; an unresolvable host name | All hold |

## Method

Two clusters of nine virtual machines (2 cores, 8 GiB, AMD EPYC, TLS) were formed with 68553c8 and upgraded in place, the first
to `b906544` and the second to `b7b573b`. They later got builds with each fix, the last just before `31af316`. Ten clients per cluster, with uneven node
choice and result popularity, loaded, queried, cancelled, exported, reindexed and deleted. The graphs were `transport-20` (first cluster only) and five
of 600 to 68,000 vertices with integer, decimal or float64 weights and 62-bit or text ids, one of them directed.

**The checker can fail.** It reported planted changes of rows, a row count, a distance, a summary, a lost job and a list. Changed
bytes and a stale state were first planted in a job's only observation, where nothing contradicts them; in a repeated one, both were reported.

## Results

| | First cluster (2 GiB heaps) | Second (512 MiB, zones) |
|---|---|---|
| Records | 62,139 | 35,736 |
| Jobs acknowledged and recorded | 6,901 | 2,109 |
| Queries complete / cancelled on request / failed | 6,067 / 222 / 10 | 1,816 / 86 / 0 |
| Loads complete / `INPUT_LOST` | 597 / 5 | 207 / 0 |
| Exports (repeated ones); million rows | 22,564 (11,669); 2,481 | 8,713 (5,530); 185 |
| Distances; reindex requests; job deletions | 2,083; 348; 3,621 | 569; 123; 1,108 |
| `DATA_LOST` responses, all from finding 1 | 201, and the 10 failed jobs | 0 |
| **Wrong answers, lost jobs** | **0** | **0** |

| Fault under load, first cluster | Rounds |
|---|---|
| Two voters wiped at the first full status after: `raft/` deleted under a voter; a voter, the leader or a worker wiped; an empty node joined; the leader paused | 2; 1, 1, 1; 1; 1 |
| The same after `raft/` deleted under the leader, `blobs/` deleted, and a drain. The two machines saw different statuses, so they were wiped singly | 1 each |
| The leader and a voter rolled back | 2 |
| Two machines cut off; in one direction | 2; 2 |
| Power loss of all machines: intact disks; two old; two empty; during the repair of those | 2 each |

## Findings

1. **Restored files counted as copies before they were durable** (`b7b573b`). Two data directories were restored with `cp -a`, and the
   status showed full redundancy. A minute later all machines lost power and two others were wiped. The restored blobs were
   empty, and about 800 parts had no copy; they returned once the backups were copied in again. Since `58fcfa2` a node calls `syncfs` before it uses
   existing files, and the same faults lost nothing. An `fsync` per file would take one call for each of up to 600,000 blobs. Syncing only recent
   files would have failed here, where a restore was still unsynced after four minutes. The test uses Linux's count of cancelled writes.
2. **After a rebuild at new addresses, the cluster stayed unreachable** unless the best log was on a `--join` node. The leader knew only old
   addresses, and the others only the join addresses. Since `77711eb` a leader announces itself to join
   addresses that are not registered; redundancy was then full 11 s after the rebuild. That repetition started from the one log that the first rebuild had left.
3. **A node that had started on a full disk refused every upload until its next restart**, with `BUSY`, while the status was full. Its
   limit was half of the space that was free at the start. Since `31af316` it is measured at each upload, and the repeated check passed.
4. **Concurrent `reindex` requests could get `CONFLICT`** instead of the running build. `4e3e93f` fixes it.
5. **Not fixed: many small blobs are repaired slowly.** A move copies one blob at a time. Under load, restoring about 10,000 parts took 40 to 80 s, and
   several rounds were skipped or cut short because redundancy was not full in time. Each wiped voter took 5 to 12 s to count again, one after the other.

Not covered: 100,000 kept jobs and the catalog's limit, a wipe while old details are being moved, unequal disks, damaged blobs or Raft files
other than deleted ones, the retry of a failed index build, `install-node` and systemd, routes, Parquet, exact sums of doubles, and the upgrade to a commit after `b7b573b`.

## Review of the tests that were changed after failures

| Change | Opinion |
|---|---|
| `ClusterLifecycleTest` deletes all jobs before it expects the blobs to be gone | Weaker: it would pass if the details of a load kept the snapshot's parts. Since `9e0930b` at most two new blobs may remain before that deletion, which holds |
| `WrongResultTest` skips artifacts of one part | As strict: no assertion changed, and replacing the wrong blob would fail the test |

# Check of task stages, load checkpoints, derived snapshots and the rewritten searches

By a model that wrote none of these changes, with a client, oracles and checker that are not in the repository. It found **no wrong
answer, no lost snapshot or job, and one fault of availability**, which `00aaf71e` fixes. The checker wrote that fix.

## Method

The promises of the first check apply. A derived snapshot must also give the values and edge ids of its changed edge list, and
survive the deletion of its base followed by the loss of two machines. Up to ten clients used HTTP and sometimes the CLI, with
random priorities. The oracle is Dijkstra's with 128-bit sums, and Kruskal's. A route must consist of the graph's edges, add up to the
oracle's distance, and be the same in all jobs.

The ten graphs had 4,000 to a million vertices: `transport` (two sizes), `float` with exact sums, `flights`, `terminals`, `random`,
`express`, and directed variants of `layers` (decimal weights), `kronecker` and `flights`. Six had derivations with updated, removed and added edges,
four of them in chains of two. **The checker can fail:** it reported ten of ten planted changes in the record.

## Results

| | Round 1 | Round 2 | Round 3 |
|---|---|---|---|
| Commit | `767b457f` | `ab7c3f14` | `ab7c3f14`, then `00aaf71e` |
| Nodes | 8 processes on an overloaded host | The same, new | 8 machines of 2 cores, TLS |
| Jobs acknowledged over HTTP (complete runs of 500 sources) | 1,188 (555) | 297 (171) | 439 (280) |
| Complete plain runs / trees / derivations | 122 / 133 / 73 | 24 / 27 / 8 | 36 / 36 / 9 |
| Exports (repeated ones); million rows; routes | 3,931 (923); 785; 2,006 | 1,105 (338); 273; 556 | 1,293 (292); 372; 508 |
| Kills or power losses of one or two nodes; of all | 22; 1 | 12; 3 | 7; 4 |
| Pauses; wipes of one or two nodes | 17; 7 | 14; 6 | 3; 2 |
| Partitions; slow disks or links | | | 8; 3 |
| Logged takeovers of a node's tasks | 353 | 755 | 619 |
| Reread after the leader and another node were wiped: jobs; derived snapshots | 180; 39 | 56; 2 | 81; 4 |
| Loads and derivations over HTTP that failed with `INPUT_LOST` | 1 | 1 | 4 |
| **Wrong answers, lost snapshots, lost jobs** | **0** | **0** | **0** |

The checker's other reports were a CLI export that exited with 4 while no node ran, and two errors of the client: it repeated a key
as another user, and read a snapshot that it had deleted.

## Findings

1. **A load failed with `INPUT_LOST` although its uploads were intact**, twice: two holders of a chunk were restarting and the third
   was wiped, and a partition of 6 s cut off all three. Since `00aaf71e` the load is repeated if a node has returned, or up to 20
   times while more than f nodes are absent. With all three holders cut off on purpose, a load then completed at its 13th attempt. Waiting
   for any absent holder was rejected, because it would delay the CLI's new upload after each lost node. With at most f nodes absent, a chunk whose
   other copies are gone still fails the load at once. The other four failures are documented: three followed a power loss of all machines, and in one all holders were wiped.
2. **Not fixed: a job does not pass its priority to the index build that it waits for.** Each attempt of a low stage may first pause
   for 15 s. With a fault every 9 s, a small low build took 27 attempts, and a normal query waited 285 s for it.
3. **Unexplained:** the scrubber of one voter logged two Ratis errors about its files in round 3. No client saw an effect.

Not covered: commits after `00aaf71e`, more than eight nodes, graphs above 4 million edges, Parquet, text ids, `float64` rounding, full disks,
damaged or rolled-back disks, refusals, the 3-minute bounds, and the order or speed that priorities promise.

## Review of the tests that were changed since `b24ba11`

The diffs of the tests below and of the balance tests were read, and of the others only the removed assertions.

| Change | Opinion |
|---|---|
| `ScaleFailureTest` doubled its work budget | No cause was stated, and all 18 cases pass with the old value, which is restored |
| `SchedulingTest`: a build's estimate of 1,000 instead of 2,000 | As strict: a stage now gets twice its estimate, and the boundary at 1,001 is still asserted |
| `MemoryLimitTest`: a larger star; `WrongResultTest` deletes the blob first; `FaultToleranceTest` passes a clock | As strict: no assertion changed |
| `CoarseningTest` counts parallel edges once | As strict: an exact comparison for the new rule |
| `LinkFailuresTest` and `SlownessRuleTest` are deleted with their classes | Weaker. `ExclusionsTest` covers the durations and the minimum of machines, and cluster tests cover a broken link and a slow node. No test was found for the thresholds of `slow_node`, or for all nodes answering slowly |
| `ReadLimiterTest` is deleted with its class | Weaker: no test requires `BUSY` when the memory for exports is used up |
| `IndexedWaveTest` no longer expects a refusal for a tiny budget | Slightly weaker: only `TaskExecutorTest` covers that refusal, without a wave |
| `WaveSearchTest` runs one search per seed instead of two | Slightly weaker: each search gets half of the seeds |

# Check of the working day: refreshes, what-ifs, routes and backups

By a model that wrote none of these features. Its clients and oracles are now part of `bin/fault-test`. It found **no wrong answer and
no lost snapshot, job or result**, and one cause of slow reads, which the checker fixed.

## Promises and checks

P1 to P5 are checked as before. The manual adds these:

| Promise | Check on the record |
|---|---|
| A derived snapshot equals the changed edge list, and outlives its base | `Network` replays each chain of edits. Counts, exported edges and all results are compared, while bases are reindexed, pruned and deleted |
| Results do not depend on the index, its open groups, reused sweeps or the search method | Every summary and read of indexed, inbound and plain runs equals Dijkstra's |
| A stored table equals a computed one | Both are compared with the oracle, row by row |
| Routes follow the edge-id rule; sums, predecessors and flows follow the routes | `SequentialPaths`, with the attribute of each edge id |
| Nearest sources, ranks, ranges and differences | `ResultOracle` applies the manual's rules to the distances of both jobs |
| Trees equal Kruskal's, and trees over terminals Mehlhorn's | Summaries and edges |
| Snapping finds the nearest vertex, also after a derivation has moved it | A scan of all vertices |
| A server-side export is whole, and has the client's rows in order | `_SUCCESS` exists, and the joined parts have the digest of the same download |
| A backup verifies; a restore keeps names, dates, job ids and bytes | A what-if is backed up, deleted, restored, reread, and often derived from. A quarter of the backups take all snapshots |
| `prune --keep-latest` selects only the user's older data | Each plan is compared with that user's calls |
| The audit log has each change, and survives two machines | A job is submitted between rounds. The log must have it, the one before the round, and no unknown one |

**The checks can fail.** `FaultCampaignTest` changes one real reply of each kind, over 20 in all, and requires each to be reported. `HistoryCheckerTest` plants failed backups,
a missing restored job, wrong prunes, and missing and unknown audit events. With the last edit of every derivation removed from the record of seed 931, as if the cluster had
ignored it, the checker reported 218 violations.

## Results

Eight nodes of one thread and 512 MiB, and the harness, shared four cores of a busy host. The larger network had 36,000 to 450,000 vertices, and chains had up to ten derivations.
The smaller one had ports, hubs, or zero weights and wide borders; two had exact sums of doubles. Stored indexes had open groups in the runs of seeds 902, 912, 928 and 935.

| Seed | Commit | Faults | What-ifs | Refreshes | Searches and trees | Reads | Restores | Violations |
|---|---|---|---|---|---|---|---|---|
| 902 | `73319927` | 18 | 10 | 2 | 136 | 265 | 2 | 4, of the harness |
| 903 | Before `6cef92c2` | 24 | 15 | 7 | 167 | 373 | 4 | 0 |
| 911 | `75c8d2aa` | 60 | 11 | 7 | 46 | 187 | 3 | 0 |
| 912 | `75c8d2aa` | 78 | 62 | 13 | 119 | 698 | 11 | 0 |
| 926 | `185dcc8e` | 54 | 55 | 11 | 106 | 641 | 8 | 0 |
| 935 | `46fdfc56` | 30 | 21 | 10 | 71 | 307 | 4 | 0 |
| 931 | `46fdfc56` | 24 | 24 | 8 | 58 | 290 | 3 | 0 |
| 928 | `99500f67` | 48 | 54 | 12 | 105 | 549 | 9 | 0 |
| 932 | `99500f67` | 24 | 9 | 3 | 180 | 471 | 3 | 0 |
| All | | 360 | 261 | 73 | 988 | 3,781 | 47 | |

The faults were of all 28 kinds: among them 92 kills with an intact, old, empty or damaged disk, 32 pauses, 83 cuts and 9 restarts of all nodes. Half of the rounds choose the leader's machine.
The jobs were 362 runs with the index, 448 plain ones, 16 with sources as lanes, 147 trees and 15 trees over terminals; 48 runs were inbound. The reads included 141 exports of routes, 149 of sums, 204 of
differences, 104 of flows, 54 on the nodes and 100 snappings. The four reports of seed 902 differed by up to 5 mm: the harness had not rounded its points to seven decimals.

**Damaged bytes.** `distance` verifies no checksum of distances, but `BlobFile.readRange` is the only reader of a blob, and checks every block. To confirm that, one node without replicas stored a network, two
derivations, their indexes and runs with tables, and a tree. For each of their 18 artifacts of several parts, one bit was flipped in about half of the blobs, and the node restarted. Of 990 reads of every kind,
772 were correct, 218 failed with `DATA_LOST`, and none was wrong. A bit that flips in a node's memory is not detected.

## Findings

1. **Fixed: [a task that had preempted another never yielded](bugs/preempting-task-never-yields.md)**, so reads waited for whole contractions.
2. **Reads of a plain result stay slow on starved nodes.** Without the optimizing compiler, a difference of two tables took 134 s under faults; the nodes were searching its cells. With it, and without restarts of all nodes, the slowest export of seeds 912 and 926 took 14 s.
3. **Not explained: a load of 400 vertices waited 128 s** for its only attempt, beside a burst of 80 jobs and two restarts of all nodes. The slowest job, 2,100 sources in nine attempts, took 275 s beside a build on the same cores.
4. **A lost machine repeats a whole derivation** that it took part in. That is [a decision](edge-directory.md#a-lost-machine), and stays. 58 of 334 derivations had several attempts, and all were exact.
5. **Lines of the audit log had no checksum**, as reading the code showed. They have one now.

Not covered: text ids, Parquet, geometry, a restore into another cluster, more than two levels of groups, unsynced writes, and results stored as differences from a base, which do not exist.

## Review of changed tests

| Change | Opinion |
|---|---|
| `SecondConfirmationTest` waited for a log line instead of a failed status | Weaker. It requires again that none of the four nodes has a leader |
| `AbsentVoterTest.adoptForkedNode` | Weaker: any failure of the join passed, even a timeout, and the retained log was not always checked. Both are asserted now |
| `RebuiltCopyTest` accepted five or more logs | Weaker for its first case, which requires exactly five again |
| `ForestVerifierTest` ran its cases only on parts of version 1 | Weaker for the current format. Each case now runs on both, with equal counts of violations |
| `TaskStageTest.assertCopies` | As strict: a copy may be missing only if the catalog has moved it, and the new one is then read |
| `ValueFetcherTest` | Stricter: it counts the requests of 100 values, and no assertion was lost |
| `WrongResultTest` | As strict for the search, whose assertions are unchanged; stricter for the tree, whose exact bytes it requires |
| `PartBroadcastTest` replaced `PartStripesTest` | As strict: it compares all bytes at the same kinds of length, and a prefix too |
