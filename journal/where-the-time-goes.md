# Where the time goes at full size

## The question for separate machines

On 32 cores a refresh of `transport-26` keeps all cores busy, and a local what-if takes 2 to 3 s. One host cannot show what both wait for when
they have 32 times the cells, five levels, real round trips and a network that costs processor time. The last full-size run, before the layered formats,
left most cores idle, and that was never reproduced. The smallest cluster that holds `transport-31` has 40 machines of 8 cores and 32 GB.

For the load, a refresh, a depot run and a what-if: when do half, 90% and all of the machines finish each phase, and do they compute, send, write or wait until then?

## Method

`transport-31`, seed 5309, on 40 virtual machines of 8 EPYC cores and 32 GB, with TLS, and a client machine. The network runs through tunnels that use the machines' cores, with 2 ms per round trip.
The commands are those of [the night and the day](night-and-day-benchmarks.md), and one depot of each result was checked by certificate.

Every machine recorded `/proc/stat`, its node's CPU time, and its interface's and disk's counters ten times a second. A machine has *finished* a phase when it has used 98% of its user time in it.
*Computing* is the node's user time. *Kernel* is its system time and that of the tunnels: sending, writing and page faults. *Stolen* is time that the host took, and *disk* is idle time with I/O outstanding.
The shares are means over all machines until 90% have finished. One node also ran the flight recorder, which names what its workers waited for.

**The limits of this hardware**, measured there: an all-to-all TCP test moves 390 MB/s per machine (179 to 523) and takes 2.3 cores. A disk reads 1 GB/s.

| Job | Least time | Counted as |
|---|---|---|
| Refresh | 13 s | 38 GB of rows to their cells and two more copies of 69 GB, at 15.6 GB/s in all: 11.3 s. Then the depot run |
| Depot run | 1.5 s | 486 core-seconds of cell sweeps, whose kernel is within twice its roofline, on 320 cores |
| Local what-if | 1 s | One cell's contraction, 0.25 s; the top search, 0.2 s on all cores; seven levels of transfers; three commits; a table of 5 million rows |

## The first table: bd02dd2b

| Phase | Seconds | Half; 90%; last | Computing | Kernel | Stolen | Disk | Waiting | For what, and why the last were last |
|---|---|---|---|---|---|---|---|---|
| **Refresh** (limit 13) | **80.6** | | | | | | | |
| Parse 112 GB | 8.3 | 3.5; 5; 8 | 40% | 15% | 4% | 8% | 33% | Two machines with 43 and 13% stolen. All others waited for them at the barrier |
| Route the rows | 19.6 | 13.2; 15.4; 19.3 | 17% | 14% | 8% | 0% | 61% | Workers waited 41% of the time for remote pages of the edge directory, one range after another, and 26% for the slow machine's frames. That machine, with 51% stolen, then sent alone for 6 s |
| Write the weights | 9.1 | 4.8; 6.2; 8.5 | 38% | 15% | 5% | 1% | 42% | The same machine: a collective stage cannot move its cells |
| Index the cells | 24.1 | 21.2; 22.2; 23.6 | 67% | 19% | 5% | 0% | 9% | Busy. The slow machine did 0.71 of the median's work, since others took its tasks. 107 GB were sent |
| Index seven upper levels | 8.0 | 6.7; 7.6; 7.7 | 8% | 4% | 1% | 0% | 87% | One stage per level, each as long as one group's contraction: 0.8 to 2.1 s |
| First depot run | 11.2 | 8.3; 9.2; 10.8 | 27% | 8% | 3% | 0% | 62% | The top graph's first load and search. At the end one machine served 800 MB to those that had taken over its work |
| **Warm depot run** (limit 1.5) | **3.6** to 4.3 | 3.3; 3.4; 3.5 | 55% | 13% | 3% | 0% | 29% | The top search ends at 0.85 s and the first level at 1.6 s; it sends 6.3 GB |
| **Local what-if** (limit 1) | **12.8**, at most 15.5 of nine | | | | | | | |
| Upload and derivation | 0.8 | | | | | | | |
| Index | 5.1 | One machine | 2% | 2% | 1% | 0% | 96% | One cell and seven groups in sequence. The last three have 7, 14 and 15 MB |
| Depot run | 6.2 | 5.5; 5.8; 5.9 | 17% | 11% | 5% | 1% | 68% | Every machine loads the new top graph (0.9 s), searches it (0.8 s), and waits for six levels (2.5 s). 10,000 parts of 442 MB are written again, and 9 GB sent |
| Table | 0.9 | | | | | | | |
| **First load and index** | **228** | | 23% | 17% | 5% | 0% | 55% | In the load's 173 s, of which 72 find the cells; it sends 730 GB. The plans took another 154 s at 97% busy |

The parse row is read from the time series, since the method's finishing time takes the next phase's first work for its own. A what-if of 400 scattered edges took 18.6 s.

The leader and one more machine were destroyed in the fifth of ten depot runs. They took 4.7, 3.8, 3.7, 3.9, **4.3, 8.4**, 5.3, 5.8, 4.3 and 4.6 s with equal totals, and all copies were restored by the end. No load or index build was restarted.

**What it says.** Only the cells' index is bound by computing. The derivation is bound by round trips and by its slowest machine, and everything above the cells by one chain of steps.
A machine that loses half of its processor time for minutes is ordinary here: there was one in 40, and a different one a quarter of an hour later.

## The question for 100 machines

The derivation, the contraction, the what-if's index and its depot run have all been changed since. The targets are stated for 100 machines, where frames take the grid and the fixed chains of steps weigh
two and a half times as much. Do the refresh and a working day meet them there, and what remains? How long does the plain search take? Forty machines cannot hold enough of its sources.

## The second table: 5f314b87 on 100 machines

The same method with seed 7717, from `bin/benchmark sample` and `timeline`. The limits scale with the machines; the network's speed was not measured again.

**These machines were much less even.** While they sent, a tenth got at most half of the processor time that they asked for, and a fifth at most 0.63; the median got 0.85. The slow ones stayed so from one phase
to the next, with a correlation of 0.6 to 0.9, and 0.3 to 0.5 over five minutes. So the two tables do not show how the code scales.

| Phase | Seconds | Half; 90%; last | Computing | Kernel | Stolen | Disk | Waiting | For what, and why the last were last |
|---|---|---|---|---|---|---|---|---|
| **Refresh**, second night (limit 5) | **59.4**; the first 55.5 | | | | | | | |
| Before the parsing | 4 | One machine | | | | | 96% | It spent 4 s on four cores in the kernel, probably in page faults of a growing heap |
| Parse | 7.6 | 2.5; 3; 7 | 26% | 25% | 8% | 5% | 34% | Four slow machines, whose files no other can read |
| Route the rows | 11.7 | 4.5; 7; 11.3 | 18% | 27% | 14% | 0% | 42% | Two machines with 53 and 28% stolen sent alone for 4 s. The first had not parsed slowly |
| Write the weights | 5.9 | 3.2; 4.9; 5.6 | 21% | 17% | 9% | 1% | 52% | That same machine. The 24 that had parsed slowly had fewer cells |
| Index the cells | 15.5 | 12.4; 13.7; 14.8 | 58% | 20% | 9% | 0% | 12% | Busy, without plans: 3 µs per vertex. 105 GB were sent |
| Index the upper levels | 6.0 | 5.4; 5.6; 5.9 | 5% | 3% | 4% | 0% | 88% | Still one stage per level |
| First depot run | 7.8 | 6.3; 6.8; 7.2 | 24% | 11% | 12% | 1% | 53% | The top graph's first load, 1.6 s on the median machine and 2.8 s on the last; a machine was excluded for a stalled disk |
| **Warm depot run** (limit 0.6) | **4.6**, 5.1, 6.5 | About 3.5; 4; 4.6 | 31% | 10% | 11% | 1% | 47% | Slow machines' groups. Their takeover repeats the searches above them, some as late as 5 s |
| **Local what-if** (limit 1), alone | **5.7** to 6.3 | | | | | | | Derivation 0.4, index 0.7, depot run 3.0, table about 1, and 0.5 to submit the run |
| Its depot run | 3.0 | 2.3; 2.5; 2.8 | 17% | 8% | 10% | 0% | 65% | The last of 500 top searches ended at 1.7 s, and the median machine's at 0.7 s |
| **20 a minute, with reads** | p50 **9.8**, p95 **14.0** | | 16% | 8% | 10% | 0% | 66% | 27 local ones, none refused. Three scattered ones took 20 to 27 s |
| `distance`; `path`, beside them | p50 0.04; 0.25 | p99 0.33; 1.5 | | | | | | |
| **First load and index** | **311** | | 9% | 7% | 6% | 0% | 78% | The load's 272 s are barriers behind the slowest machine. For 25 s no machine did anything, and no log says why |
| **500 depots without the index** | 22% after 233 | | 18% | 8% | 10% | 0% | 64% | One machine's shares. Barriers; no batch had ended, so a fault would have repeated all of it. Cancelled; about 1,000 s in all |

The finishing times and shares of the parsing, the routing and the warm run are read from the time series, since the idle nodes' own 1 to 2% delay the 98% in phases that mostly wait.

After a restart with a23ecc44, which [hedges the top searches](what-if-load.md#slow-machines), all rows of the highest level arrived by 1.4 to 1.8 s instead of 1.7 to 3.3 s. The tail moved to the lower levels and to the copies:
p50 was 10.9 s and p95 16.0 s, on colder nodes and with other changes. Warm depot runs took 5.7 to 9.5 s.

## What stands in the way

Apart from the cells' index, machines wait for the slowest of 100, half to nine tenths of the time. The median machine's own phases of a refresh add up to about 34 s, of which 12 are the cells.

| Next | Expected gain |
|---|---|
| Let the leader keep each node's stolen share. Give slow nodes fewer workers in collective stages, and make them the last owners of values | The load, the plain search and the depot run's tail; the sending of a slow machine's own file remains |
| Build the upper levels as one dataflow, or leave them open as a what-if does | 4 s of each refresh |
| Touch the heap when a node of its own machine starts | 12 to 25% of the cores were in the kernel while the heap grew from 16 to 21 GB; it would delay each restart |
| Store only the cells' cores, and build a sweep when it is first needed | The copies of 51 GB are a fifth of the cells' phase |

## The question for the third run

Nodes now touch their heaps, wait longer during old stages, and give slow machines less. A refresh builds its levels as subtrees, and a collective search scans while it waits. All of these are about uneven machines,
which one host lacks. What do the load, the refresh, a working day and the plain search take on 40 machines now, and do the other shapes finish at scale 30?

## The third table: 73efa9d6 on 40 machines

The same method with seed 9437. The status named 8 to 10 machines as slow at any time, with 58 to 93% of the median processor time. No stage was restarted, and no machine excluded.

| Phase | Seconds | Half; 90%; last | Computing | Kernel | Stolen | Disk | Waiting | For what, and why the last were last |
|---|---|---|---|---|---|---|---|---|
| **Refresh** (limit 13) | **49.9**; 80.6 in the first table | | | | | | | |
| Parse | 4.9 | 4.7; 4.8; 4.8 | 38% | 6% | 1% | 3% | 52% | Four machines that parsed slowly. The finishing times include the routing's start |
| Route the rows and write the weights | 14.1 | 11.8; 12.4; 13.4 | 42% | 15% | 5% | 0% | 38% | 72 GB were sent. The last had 1.2 times the mean work and 10% stolen |
| Index the cells | 21.0 | 19.3; 20.0; 20.3 | 74% | 14% | 6% | 0% | 6% | Busy: 2.3 µs per vertex, and 101 GB of copies |
| Index the upper levels | 4.8 | 4.2; 4.6; 4.8 | 9% | 4% | 1% | 0% | 86% | Three stages instead of seven. The second has eight tasks, and took 3.4 s |
| First depot run | 4.8 | 4.3; 4.4; 4.6 | 53% | 13% | 4% | 0% | 30% | The top search ended at 1.7 s. The cells were still in the cache |
| **Depot run** (limit 1.5), fastest of eight | **3.7** | 3.3; 3.4; 3.6 | 52% | 14% | 7% | 0% | 27% | |
| A slow one of them; the slowest took 6.3 | 6.0 | 5.1; 5.5; 5.9 | 36% | 12% | 7% | 1% | 45% | The median top search ended at 0.7 s and the last at 2.8 s, and all lower levels waited for it |
| **Local what-if** (limit 1), the fastest | **3.5** | 2.3; 2.4; 2.5 to its result | 18% | 9% | 6% | 0% | 67% | Derivation 0.3, index 0.4, depot run 1.5, then the table |
| **8 a minute, with reads** | p50 **5.5**, p95 **8.6** | | 12% | 6% | 4% | 0% | 78% | 18 local ones, none refused. The slowest overlapped others. Two scattered ones took 11.2 and 12.4 s |
| `distance`; `path`, beside them | p50 0.03; 0.24 | p99 0.19; 1.1 | | | | | | |
| **First load**, finding the cells | 140 | 133; 134; 136 | 18% | 8% | 7% | 0% | 68% | Barriers behind machines with over 20% stolen; 431 GB were sent |
| Moving the edges; the index | 64; 39 | 59; 60; 61 and 33; 33; 36 | 25%; 59% | 17%; 10% | 9%; 6% | 0% | 49%; 25% | The last had 38% stolen |
| **Without the index** | 25 of 128 sources in 139 | | 19% | 4% | 4% | 0% | 73% | Cancelled; 500 would take about 2,800 s. See below |

The leader and one more machine were destroyed as the fifth of nine runs ended. The commands took 5.8, 6.3, 7.3, 6.2, **7.0, 6.9**, 6.3, 5.6 and 6.4 s, and all 13 summaries were equal.

The benchmark's writer of the night's files ran beside nodes that had touched their heaps, and the kernel ended 17 of them for lack of memory. They were restarted before the load. Write those files before starting the nodes.

**The plain search is the largest miss.** The search with lanes declined, probably for memory, so the job ran 16 and then 9 scalar searches at a time on 320 workers. The imbalance was 2.5, and frames had 340 bytes.
The 55 s limit of a batch, which bounds what a fault repeats, makes this worse, since it lowers the number of sources in flight.

## What stands in the way now

| Target | Measurement | What it needs |
|---|---|---|
| A refresh in 30 s on 100 machines | The busy phases, 40 s here, would take 16 if they scaled; the other 10 s are chains. Uneven machines took 55 s in the second table | Not measured again. Groups that overlap the cells' stage, and rows that are routed while they are parsed |
| What-ifs at 5 s | Machines wait 78% of the time. In one traced run, the last machine had the new top graph after 1.7 s, and its searches ended at 2.5 s | A top search that repairs the base's rows instead of searching again for all 500 depots |
| A depot run in 2 s | One late top search or group delays all cells below it | Fewer levels, or duplicates of the highest tasks from the start |
| The load | Two thirds of finding the cells is spent at barriers | Fewer supersteps, or work that moves from slow machines |
| The plain search | 16 sources for 320 workers | Lanes that stream their columns to disk, so that they fit |

## The questions for machines of two cores

Release 0.3.0 is slower on 400 machines of two cores than on 40 of eight, and a survey of it left no profile. One host cannot show what such a node spends its two cores on: tunnels, handshakes and cold compilers.

1. On 100 machines with `transport-29`, which have the same share each: what do the leader, the node that takes the requests and a worker compute during a what-if, a working day and a refresh? Where are the 5 s beside a what-if's jobs?
2. On the same size, after the first changes: which gains carry over from one host, and what is then the critical path?
3. On 400 machines, once: are the targets met, and does the cluster stay steady under mixed requests and after a power loss?

## Three runs on 100 machines

`transport-29`, seed 6173, on other machines each time, so a difference below a fifth means little. All tables of the what-ifs and the refresh's summary were equal in all three.
The steps are those of the command line. Machines recorded `/proc/stat` twice a second, and ran async-profiler.

| Seconds | 6062fe0d | b4b94861 | 766dada5 |
|---|---|---|---|
| Repeated closure at a depot, with its table | 6.5 to 6.7 | 5.6 to 6.2 | 3.2 to 3.6 |
| Its bytes per copy, MB | 268 to 278 | 10 to 16 | 10 to 16 |
| Refresh; its derivation and index | 44; 20, 19 | 37; 14, 18 | 27; 10, 13 |
| Warm depot runs | 3.9, 3.6 | 3.7, 3.6 | 2.7, 3.4 |
| Without the index, cancelled | 17% in 60 | 288 sources in 280 | 144 sources in 125 |

The first run showed that the cluster worked for 2 of a what-if's 6.6 s, and for half of a refresh. **The wrong guess was that bytes set a what-if's time:** the second run stored a twentieth and searched 5 of 500 sources,
and was hardly faster. The time was in chains through single machines, and in the requests around the jobs. The entries on [affected sources](affected-sources.md), [differences](result-differences.md),
[requests](what-if-requests.md), [the tail](dataflow-tail.md) and [routing](refresh-routing.md) have each change's own gain.

## The fourth table: 9aa21479 on 400 machines

`transport-31`, seed 7283. The status named up to 115 machines as slow, and the leader's own machine lost about half of its time in the derivation. A machine has finished when it has used 98% of its user time above its idle level;
the samples' half second limits that. The limits are those of the first table, scaled to 800 cores.

| Phase | Seconds | Half; 90%; last | Computing | Kernel | Stolen | Disk | Waiting | For what, and why the last were last |
|---|---|---|---|---|---|---|---|---|
| **Refresh** (limit 5) | **43.5** | | | | | | | |
| Open and parse | 8.5 | 5.5; 6; 8.5 | 23% | 9% | 8% | 0% | 59% | Empty supersteps of 150 to 200 ms through the slow leader, and then one machine with 70% stolen |
| Route the rows | 8.0 | 6.5; 7.5; 8 | 20% | 14% | 14% | 0% | 53% | Two such machines sent at 10 MB/s |
| Write the weights | 6.5 | 2.5; 3; 6.5 | 27% | 18% | 11% | 1% | 43% | One machine, with little stolen time; the cause is unknown |
| Index the cells | 11.5 | 10; 10.5; 11.5 | 65% | 14% | 7% | 0% | 13% | Busy. 93 GB were sent |
| Index the upper levels | 3.2 | 1.5; 2; 3.2 | 18% | 7% | 6% | 0% | 69% | The contraction of the highest groups |
| First depot run | 4.8 | Median cell 4.1; last 4.7 | 31% | 14% | 7% | 0% | 48% | The top graph arrives by 1.6 s, and its last search ends at 2.6 s |
| **Warm depot run** (limit 0.6) | **4.4** | 3.9; 4.4; 4.4 | 30% | 13% | 8% | 1% | 49% | Late blocks of the first level. It sends 23 GB, partly rows for the cells of slow machines |
| **Closure at a depot** (limit 1) | **5.8** | Median cell 1.1; last 1.7 of the run | 5% | 5% | 8% | 1% | 81% | Derivation 0.7, index 0.7, run 2.2; the rest is three commands and the table |
| **Closure that affects nearly all depots** | **9.5** | Median cell 2.9; last 5.4 of the run | 7% | 6% | 7% | 1% | 80% | The median top search ended at 1.1 s, and the last at 4.9 |
| **20 a minute**, seven closures | 5.7 to 9.4 | | 9% | 7% | 8% | 1% | 75% | No queue. `distance` beside them: p50 0.7, slowest 1.1, as commands |
| **1,000 routes** | **42** | | 3% | 4% | 4% | 0% | 89% | Two traces, for the plan and the rows, each a chain of round trips. Flows trace once, in 16 s |
| **Without the index** | 128 sources in 217 | | 30% | 7% | 7% | 0% | 55% | Barriers: the imbalance is 3.2, with 22 scans per arc. Cancelled. The batches shrank from 80 sources to 16, which projects to 1,300 s |
| **First load** | **154** | 150; 152; 152 | 17% | 11% | 9% | 0% | 63% | Barriers. Release 0.3.0 took 110 s on more even machines |

**It stayed steady.** The eight mixed requests of the survey caused no exclusion, no change of the leader, no repeated stage and one takeover, against four leaders and 4,274 takeovers. The leader's process used 0.3 cores during what-ifs.

**A new leader is the weak point.**

| Fault | Outcome |
|---|---|
| Power loss of all machines | A leader 11.6 s after the last voter served; on 100 machines 5.3 s. It then used both cores for 15 s, 30% of that in the kernel, while 375 registrations timed out. Three acknowledged runs completed, with equal summaries. Their peers took over from three healthy nodes, 79 times in all |
| The leader and one more destroyed, at 20 what-ifs a minute | What-ifs took 19 to 34 s, with right tables |

Neither leader was profiled. The guess is their first connections: about 800 TLS handshakes in a cold process, each through a tunnel that is new too.

## What stands in the way on 400 machines

| Target | Measured | What it needs |
|---|---|---|
| A what-if in 3 s | 5.4 to 9.5; 3.2 on 100 machines | Three commands cost 2.2 s outside the jobs. Three jobs follow each other, and the run waits for the slowest of 400 nodes, all of which sweep the one changed depot |
| A refresh in 30 s | 43.5; 27 on 100 machines | The median machine's derivation takes 7 of the 23 s. Writing must become tasks that can leave a slow machine |
| A warm run in 2 s | 4.4 | 4.5 core-seconds per machine already make 2.2 s |
| The plain search in 240 s | 128 sources in 217 | Checkpoints of unfinished blocks, fewer scans per arc, and work that is even within each superstep |
| Routes in 20 s | 42 | One trace instead of two, and one round trip per cell crossing |
| A leader in 10 s | 11.6, and 27 until all nodes serve | A profile of a cold leader; connections that the voters hold before they lead |

Slow nodes as leaves of the barrier, and checks of sources apart from the loading nodes, came after this run. They were not timed on separate machines.

## One host, against 0.3.0

Eight nodes on 32 cores, seed 70321, scale 25 and for the day 24, in three alternating clusters, with answers checked by certificate. Only the last pair had a quiet host, and 0.3.0 timed out in the first day.

| Seconds | 0.3.0 | aa249923 |
|---|---|---|
| Load | 34.2, 19.0, 15.9 | 24.8, 16.0, 15.4 |
| Index | 22.3, 14.8, 11.1 | 18.1, 11.6, 11.4 |
| Third depot run | 1.40, 1.20, 0.93 | 1.31, 0.94, 0.98 |
| First tree | 1.26, 1.09, 0.99 | 0.47, 0.48, 0.44 |
| 16 sources without the index | 6.70, 4.68, 3.49 | 5.07, 3.52, 3.77 |
| Second refresh | 19.1, 12.2, 9.5 | 14.1, 8.9, 8.2 |
| **Local what-if, p50** | None, 1.21, 1.24 | **1.82, 1.37, 1.37** |

The what-if is slower in all four of its phases, and was so in two of three such series. The cause was not found. Forty machines of eight cores were not measured.
