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
