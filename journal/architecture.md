# Workers, steps and cells

The problem: load, search, tree, index and verification must share one way to communicate, store, fail and restart,
or each would need its own fault handling. These choices were made by reasoning, before anything could be measured;
the other entries hold the measurements that followed.

## A worker is a thread, not a node

| Option | For | Against |
|---|---|---|
| One rank per node, a thread pool inside | Fewer ranks; work stealing between a node's cells | Every algorithm is parallel twice over: across nodes, and across threads with atomics |
| **One rank per thread** | Algorithms are sequential code; tests run 1 to 1,000 ranks in one JVM | Balance must come from the cell assignment; more pairs of ranks |

The second was chosen. The transport recovers part of the first's advantage: frames between a node's threads pass by
reference, and a node enters the barrier tree once.

## Heap arrays, not `MemorySegment`

Data is held per cell, so no array comes near 2^31 elements, and a primitive array costs the collector nothing to
trace. On the heap, `-Xmx` is the memory budget, exceeding it is a catchable error that fails one job, and a cache can
drop a value that a worker still uses. Off-heap memory would need an explicit lifetime for each of those. The cost is
that large arrays need contiguous free regions, and that a full collection pauses the node.

## Everything is a job of steps

A load and an index build go through the same queue, epoch, commit and retry as a wave of sources. The control plane
sees only opaque specs, outputs and part placements, so its fault handling is written and tested once.

Placement is recorded per artifact and part. One placement per snapshot, shared by all results, would make manifests
smaller, but a wave that commits while a repair moves its cell would need a second protocol, and a wave written while
a holder is down needs other nodes anyway.

## Cell edges are sorted by (weight, edge id)

The alternative was an adjacency array. The sorted edge list costs one more index column per edge, and serves both jobs:
a counting sort turns it into adjacency lists whose arcs are in weight order, so the light arcs are a prefix for every
Δ, and Borůvka's local phase is one pass of union-find with no sort. Sorted weights also pack into almost no bits.
The sort is paid at load time and is part of the load's reported time.

Boundary vertices are numbered first, so that a ghost's address stays valid in the index's core graph without another
exchange.

## Block checksums

A point read needs one source's column of one part. One checksum per blob would make it read the whole part, so blobs
have a CRC32C per 64 KiB. Each covers the blob's id and the block's index, which also catches misplaced files.
