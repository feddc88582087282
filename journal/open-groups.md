# Open groups

**Problem.** On 40 machines, a local what-if on `transport-31` took 12.8 s with nine tenths of the cores idle ([the table](where-the-time-goes.md)). One node contracted the cell and every group above it
in sequence, for 5.1 s. The run then loaded a new top graph on all nodes, searched it for 0.8 s, and passed all rows down the new groups.

**Method.** The stored parts of that index's three highest levels, on one thread of a busy Xeon, in thread CPU time.

| Group | Vertices before; after | Edges after | Contraction, on eight threads of that cluster |
|---|---|---|---|
| One of 8 | 187,000; 91,000 | 0.7 M | About 0.8 s |
| One of 2 | 330,000; 130,000 | 1.3 M | About 1.5 s |
| The top | 259,000; 127,000 | 1.8 M | About 1.2 s |

The ends of the sea lanes are an expander, so these levels halve the vertices and keep most arcs.

## Options

| Option | Outcome |
|---|---|
| Repair each group's hierarchy | **Measured and dropped.** With D the distance from a changed edge, a contracted vertex v is suspect if two of its neighbors have D(u) + D(w) ≤ w(u, v) + w(v, w). The suspects' upward closure must be contracted again. For one edge it held 5 to 14%, 12 to 20% and 28 to 39% of the three groups' contracted vertices, and up to 56% of the arcs: hubs and sea lanes make the test loose, and the closure is the dense end. An upper bound on the pair's new distance would tighten it, but not for several changes or new links |
| Contract each level's unchanged members at once, and only the rest in sequence | Not built. A member touches half of its group's seams, so the chain only halves |
| Programs without arcs, which pass their members' cores through | Not built. Each level would still merge, write and load up to 5 M edges, and pass 1 GB of rows |
| Drop the highest levels of every index | Built for levels that ten runs do not repay, which on 320 workers is the single top group. It does not shorten the chain below |
| **Leave the changed groups above the first level open** | Chosen |

An open group has no valid part, and its members take its position in the top graph, as in a query of customizable route planning. That graph is then the changed first-level group and its ancestors' siblings.
The build is one cell and one small group at any size. All other members are unchanged blobs, so every node caches their cores, and their sweeps [are reused](sweep-reuse.md). Rows go from the top search directly to them.

The next derivation counts its base's open groups as changed. A chain therefore opens more and more, until the limit closes the lower levels again; no background job is needed.

## The price

A result stores the cores of these members. By the parts' sizes, that is about 660,000 vertices instead of 259,000 at full size, and so about 880 MB instead of 442. The top graph may have at most three times the stored level's vertices, or a quarter of the first level's.
The first bound alone left `transport-29` contracting its top group, for 0.75 s, and would close most levels for a change in both halves of the full size.
The limit keeps all groups of `transport-24` closed: forced open, its result grew from 14 to 52 MB and its top search from 0.15 to 4.2 core-seconds, to save 0.2 s of contraction.

## The top search

Milliseconds per source, on the base's top graph of 3.6 M arcs and on five cores of 7.1 M.

| Search | Top | Five cores |
|---|---|---|
| Sources as lanes, 4 in a block, as before | 94 to 122 | 196 to 224 |
| 16 in a block | 52 to 71 | 104 to 115 |
| Scalar, with the cores as cells | 30 to 37 | 147 to 174 |
| **Scalar, with the cores joined into one cell** | 31 to 34 | 72 to 82 |
| A bucket queue without vectors, for comparison | 53 to 92 | 125 to 135 |

Supersteps between the cells made the search scan arcs again; joined, it scans each once. Joining takes 70 ms, against 230 ms for the lanes' graph, and the 9.5 M arcs of all eight lower cores take 100 ms per source.
Blocks of up to eight sources use it, in base runs too, and a large top graph gets a block for every worker instead of 128 in all.

## Not built

A source whose distances on the changed cell's boundary stay equal needs no top search at all. That would save processor time, but no latency: one affected source needs the same load and search as 500 on as many cores.
On 400 machines that was wrong, and it was [built later](affected-sources.md).

## Loading the top graph

One node's flight recording of the day on 100 machines showed that a what-if waited 0.74 s on average, and up to 2.5 s, for the cores of the top graph, before a search of 0.3 s. The lower levels' siblings differ with each change, so they are rarely cached.
Building their rows took 0.4 core-seconds. The rest was the read: every node asked the first replica node for up to 4.4 MB per core, and after 50 ms the two others as well.

| Change | Its own gain |
|---|---|
| A packed graph is filled in the order of its edges, and each row is sorted | Five stored cores of the full size, 7.3 M arcs, built side by side: 38 to 72 ms instead of 77 to 131 once compiled, and 265 instead of 355 in a new JVM. With AVX2, which cannot sort longs, the whole load takes 15% less processor time. Long rows lost 60% there, and so keep the radix sort |
| The radix sort, with the edges gathered in blocks | None; not kept |
| Each chunk of 128 KiB is a value of the dataflow, with an owner of its own | By design, the replica nodes send a core once instead of 100 times, and an owner sends about 25 MB. Loopback cannot show it, so it was **not timed** |

The chunks also carry the stripes of a base's top graph, and replace the 16 stripes in which the last levels' programs were read.

## The size of a result

A what-if's result still has its table, at 1.5 bytes per distance, and the cores of all members of the top graph. Even without open groups it has 13.4 MB at scale 24, against the 43 MB of release 0.2.0, so **the target of a tenth is missed**; the table alone is a fifth.
Only differences from the base's result would meet it. They were not built: the base does not store the members' cores, so a read would sweep two results on two indexes. They were [built later](result-differences.md).
