# Resolving vertex ids

On 399 machines, the first submission of 500 depots took 8.6 s before its job started.

The ids lie in about 490 directory shards, and each is resolved on a node that stores it: about 280 nodes. Each of them
located the shard's replicas before it read its own copy. To do so it fetched the list of nodes and the placements of the whole snapshot
from the leader. For 28,000 parts, about those of `transport-31`, the placements are 1.8 MB of JSON and take 5 to 37 ms to encode.
The leader, with two cores, therefore sent about 500 MB. Every first read on a node did the same, and again after the cache's 30 s.

A node now reads its own copy first, and locates a blob only if it has no intact one. The submitting node alone fetches the placements.
The cause was found in the code and is covered by a test; the time on 399 machines was not measured again. The submitting node
still opens a connection to each of those nodes.

A shard was also unpacked whole, 131,072 entries of 16 bytes, for one or a few lookups. It is now searched in its packed
form, so a table of 10,000 targets no longer fills the caches with 16 bytes per vertex of the graph. The p99 of `distance` on
`transport-24` did not improve: 45, 40 and 37 ms after both changes, against 38 and 32 ms, and 25 to 28 ms for both in a second series.

## Lists that come again

On 100 machines, submitting a what-if's run took 0.5 to 1.1 s. Its 10,000 targets lie in 7,500 shards, so it waited for the slowest of all nodes, each of which first fetched the new snapshot's placements. The sources, and then the table's plan, did the same.

| Option | Outcome |
|---|---|
| A cache on the submitting node | Not built. Clients choose their nodes at random |
| One node resolves and caches each list | Not built. A cold list would look like a late node, and a longer hedge delay would slow every submission during a fault |
| **One node only stores the answers** | Chosen. The key is the SHA-256 of the ids and of the blobs that they were read from, so it serves every snapshot that shares those. The overlay is still asked, since new links change it |

`transport-21` with the full size's 16,384 shards, on six nodes of one thread, alternately with and without the cache; medians of eight what-ifs in milliseconds. One host has neither the round trips nor the slow nodes of the full size, which was not measured again.

| | Without | With |
|---|---|---|
| Submission | 240, 209, 209 | 156, 115, 103 |
| Table | 585, 498, 522 | 510, 408, 418 |

With the full size's 9,000 cells, a what-if also decoded its snapshot's description about a dozen times, for about 150 ms in all on five nodes. A node now caches it by content; that gain was not timed.
