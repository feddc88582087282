# Copying the top graph along trees

**Problem.** On 400 machines of two cores, the first depot run after a refresh had the top graph after 6.0 s on the median machine, and the programs of the two highest levels after 2.6 and 3.4 s.
In a what-if, 381 nodes spent 1,178 s loading the graph for 173 s of searches. There were four causes.

| Cause | Change | Its own gain |
|---|---|---|
| Each chunk had a pseudorandom owner among all nodes. For 200 chunks and 400 nodes, a reader expects 157 peers, most of them with a new TLS connection | The receivers of a part relay each chunk along a tree | At most 12 peers for 250 receivers, and 7 for the 32 of a group's program. The replica nodes still send each chunk once |
| A chunk with its header was 12 bytes larger than a response on the control connection, so it took a second round trip and connection. A stripe took several such | Chunks are 64 bytes smaller, and the cores are read from the groups' parts | One round trip per hop |
| A base run cached only the joined graph, so the first what-if read all cores again | Base runs cache each core by its blob too | A what-if reads only the members below its open groups. It costs a second copy of the top graph in the cache |
| Bit reversal spread 500 searches over 381 nodes, including the slow ones | Searchers are taken in one order, with slow nodes last, and a node's workers are filled first | 250 nodes load the graph. A block of the last level needs the rows of 8 nodes instead of 16 |

A program's readers also skip the chunks of its `graph` and `boundary` sections, which a sweep does not use.

The peers and round trips are counters of `ChunkValuesTest` and `TopSearchersTest`; the 157 is computed. Loopback has none of these costs, so the changes were **not timed by themselves**.

Together, on 100 machines with `transport-29`, the first run after a refresh had the top graph after 0.43 s on the median searcher and 0.74 s on the last, against 0.87 and 1.06 s before. The loads summed to 21 s on 63 nodes instead of 59 s on 79.
The three highest levels' programs had arrived after 0.54 instead of 0.93 s. These are single runs on different machines, and they include other changes.

On 400 machines with `transport-31`, that run had the top graph after 1.2 s on the median searcher and 1.6 s on the last, instead of 6.0 and 7.7 s, and the programs of level 4 after 1.2 instead of 7.0 s.
In one warm run the set of slow nodes had changed, so new searchers loaded the graph until 2.1 s.

## The shape of the tree

| Option | Peers of 250 receivers | Hops | Why not |
|---|---|---|---|
| The grid of the exchanges | 30 | 2 | Its connections are of another traffic class, so they would be new too |
| One tree of degree 4 | 5 | 4 | An inner node sends four times what it receives, on two cores |
| Fixing the highest digit first | 12 | 4 | The first nodes send six times what they receive, or more |
| **Fixing the lowest digit of radix 4 first, with 16 rotating roots** | 12 | 4 | Chosen. In the test, no node sends twice the part |

Only the last was built. Its ancestors have nearly the same or lower indexes, so when only the first eight searchers [need the graph](affected-sources.md), no node beyond the sixteenth takes part.

A late or lost parent is replaced by its own parent, and the last resort is the part itself. A key names the requester, so that a node never waits for its own fetch.

## What is left

Each searcher still decodes and joins the whole graph, which took 0.4 core-seconds in a new JVM. The stripes are still written, because they belong to the index format of 0.3.0, but only older indexes are read through them.
