# Tables and exports on one scatter-gather executor

On 400 machines, a table of 500 depots by 10,000 targets took 76 s or more, seven times as long as the run.

## The roofline

About 6,300 of the 10,000 cells have a target. Their 1,024 groups store 5.6 MB each, and a group with its cells costs about 0.3 s
of one core, so 800 cores need about 0.5 s. The output is 20 MB of Parquet or 100 MB of CSV. The causes below were read from
the code; the run on 400 machines was not profiled.

| Before | Now |
|---|---|
| One HTTP request per cell, 96 at a time and in order. Consecutive cells are on the same node, so few nodes worked | About ten batches; each goes to one node, which calls all holders of its cells at once |
| Each cell fetched and swept its group: 35 GB over the network | One task per group and first holder |
| Each holder asked the leader for the job, the snapshot, the nodes and two placements | It gets one cached, deflated description from the node that calls it |
| One call per directory shard, about 7,500 | One call per node |

A batch returns the row groups that its pieces had, so files are unchanged and older clients still work. A single stream through one node
would have needed no new field, but it plans twice or cannot be repeated in part, and one node makes all 400 connections.

## When a call is late

A fixed delay is wrong by a factor of 1,000 between an indexed and a plain result. Four times the median of recent calls fails on
the first large read: nothing has ended, so every call is late. A call is therefore compared with the others of its read, and only once half have
ended. The requests of a late call have different second holders, so they are scattered again rather than sent to one node.

Lookups have threads of their own. On the node's task executor, each round trip of a route would wait for a task of a depot run, which cannot be preempted.

## On 60 machines

`transport-28` with 1,200 cells, 60 machines of 2 cores and a client of 2 cores, with TLS and round trips of 2 ms; one cluster, at 73b809ad.
The depot runs took 7.6, 5.7 and 3.8 s. All Parquet tables had the same bytes, and so had all CSV tables. The old version was not run there.

| 500 by 10,000, in the client's file | Seconds |
|---|---|
| Command line, Parquet: the first, and later ones | 5.4; 3.2, 2.7, 3.3, 2.6, 2.2 |
| Command line, CSV | 4.4 |
| Of a later one: the command's start, the plan, the slowest batch | 0.7; 0.1; 1.3 to 1.4 |
| One HTTP stream: the first through each of three nodes, and repeated | 3.4, 1.5, 1.7; 1.1 to 1.4 |
| One node paused, Parquet: the first, and the next | 6.5; 3.7 |
| Another node's link at 2 Mbit/s too, CSV | 7.5, 6.2 |

The paused node cost four times the median batch, so a table's calls are now late after 2.5 times the median. That was not measured again.

The nearest depots, 2.2 GB, took 34 s, while `dd` wrote and synced them in 9.6 s. The nodes were suspected first, but CSV arrived at the same 60 MB/s.
The JDK's AES-GCM uses the processor's instructions only in optimized code, and dozens of decrypting threads starved the compiler on two cores.
The launcher now has two methods compiled after ten calls, and waits for that. With the client on two cores of a busy host, in CPU seconds, two runs each:

| | 88 MB | 530 MB |
|---|---|---|
| Before | 5.5, 5.8 | 8.6, 4.5 |
| Lower thresholds only | 2.9, 6.4 | 4.4, 4.4 |
| And a blocking compilation (chosen) | 2.2, 2.9 | 3.7, 3.8 |

That was not repeated on separate machines, so it may not be the only cause.

## Cancelling a server-side export

The staging directory was already the export's only state, so listing reads the directories and cancelling deletes one. No catalog entry
is needed, and any node serves both. But a client polls by repeating its request, which would start a cancelled export again. A repeated request therefore
says `start: false`. A marker file was rejected, because it cannot tell a poll from a user who starts the export again at once.
