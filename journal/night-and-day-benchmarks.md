# Benchmarks of a night and a working day

## The problem

`bin/benchmark derive` left out what users wait for. It stopped at the index, changed weights by at most a quarter and
independently, ran one change at a time, and needed the whole graph in the client. Independent factors keep the hierarchy
of the roads, so they would flatter any index that keeps its order; one change at a time hides queues.

## Decisions

| Question | Chosen | Rejected, without measurements |
|---|---|---|
| Arrivals | A fixed count at sorted uniform times, each timed from its schedule. That is a Poisson process with a known count, so every seed offers the same load | Users who wait for their answers: a slow build then gets less load, and its latency looks better |
| A refusal | An infinite sample | Leaving it out, which rewards refusing |
| Districts | The generator's coordinates, by inverting its shuffle of ids; breadth-first search in other graphs | The product's cells, which would make every district touch one cell |
| An older build | Its jar first on the class path, and alone on the nodes'. Its own client then talks to its own nodes, so a client's changes count too | A client that accepts both API revisions, which is code in the product only for a benchmark; a process per request, whose start is as long as a what-if |
| Dijkstra for 100 what-ifs | One set of adjacency arrays, and replaced arc lists for the changed vertices, so that the searches run in parallel | New arrays for each, about 6 GB at scale 26 |
| When to check | After the timed work, from kept summaries and tables | Between what-ifs, which takes the nodes' processors; between nights, which evicts their page cache |

`verify` reads the same snapshot as the depot run, so it accepts a derivation that has ignored its input. Without the oracle, the
benchmarks therefore also compare edge counts and the weights on paths with the change. `NightAndDayTest` withholds half
of a night's file to show that both kinds of check fail, and changes one weight of 901 for the day.

## What failed

The first run against the older build ended in a `NoSuchMethodError`, since the report printed the status's `version`. Nothing but
such a run shows that the two commands call only methods that both builds have.

## The first working day at scale 26

Eight nodes of 8 GiB on an idle 32-core EPYC, seed 9041, one run each. The runs of one what-if at a time reached their timeout in the checks, so their answers are unchecked.

| Seconds, to the table | 13cda3d7 | Layers, customization and reuse |
|---|---|---|
| Five local what-ifs, one at a time | 12.7, 11.6, 10.5, 13.2, 9.7 | 2.7, 2.7, 2.1, 2.3, 2.2 |
| 400 scattered edges, alone | 24.3 | 10.1 |
| Local ones at 20 a minute, with 10 reads a second: p50, p95 | Not run | 34, 41 |

Alone, the mix takes about 3.1 s per what-if, and one arrives every 3 s, so the host has no slack unless they overlap well. Under load, the first local what-if already took 9.5 s, before any scattered one had arrived.
The medians were 7.5 s until the index, 8.1 s for the table, and 2.4 s for a `path`. Nothing is profiled yet. The suspects are the reads, which now sweep down from a higher stored level on results that
no cache holds, and the part cache, which eight kept what-ifs share.
