# Derived snapshots

## Problem

A load and its index took 25 times as long as the depot run, and every changed travel time repeated them. Thirty nightly
snapshots of the full graph took 21 TB.

## Sharing parts

| Option | Why not, or why |
|---|---|
| Hard links on each holder | The catalog would not change, but a repair or a drain would copy each link as a blob of its own, and a blob's checksums cover its artifact id |
| A small blob per shared part, which names its origin | 30,000 synced writes per derivation at full size, and two reads per part |
| References, with origins in the manifest | The reconciler must know which blobs exist, so the catalog needs the set of stored parts anyway. References are transitive: a chain keeps every ancestor whole, unless every so often a derivation copies everything |
| **Origins in the catalog, run-length encoded** | A reader resolves a part without a further read. The entry has at most one run per changed part, which is less than the snapshot's counts per cell |

Sharing is not a reference. A deleted artifact releases its own references at once, and keeps only the blobs that live
artifacts share; the reconciler removes the others as surplus copies. So no limit on the length of a chain is needed, and
no derivation has to copy.

## Finding an edge by its id

An index from edge id to cell would add about 1.2 bytes per edge to every snapshot, and the snapshots of the first release
have none. A scan of the id column needs no stored data, and the same hash join serves a table with a weight for every edge. A
Bloom filter of up to 131,072 changes keeps the scan from sending ids. [A directory](edge-directory.md) has since replaced this join.

## Local indexes

Ghosts name boundary vertices by local index, so renumbering one cell's boundary would rewrite its neighbors. The boundary
therefore only grows, unless [a vertex becomes a hub](bugs/derivation-makes-no-hub.md): a vertex that joins it swaps its index with the first interior vertex. A vertex that has lost its
last cut edge stays on the boundary, and the first level of groups contracts it.

The moved and new vertices hash to all directory shards, which are 13% of a snapshot. Their entries go to one overlay
part, which is merged into the shards when it is as large as one of them.

## Reusing the index

The plan was to record which cells each pruning certificate depends on. Instead, the build is memoized: each part stores
a digest of its input, and its core. The pruning runs again from all edges, and its result is part of the digest. This
needs no knowledge of what changed, cannot keep an edge pruned by mistake, and holds for any future pruning rule. Its cost
is the pruning itself, on the shapes that have any.

A cell's digest leaves out the addresses of its ghosts, which the contraction does not read. Otherwise one pruned cut edge
would renumber a boundary, and so contract all neighbors of its cell again.

## Measurements

`bin/benchmark derive --scale 26 --nodes 8 --seed 7` on an idle host with 32 hardware threads (AMD EPYC), one run. The run
preceded the [fast first passes](index-contraction.md#fast-first-passes) and the shorter warm-up, which were not timed on
an idle host.

| Step | Snapshot, s | With the index, s | New bytes |
|---|---|---|---|
| Load, at 68553c8 | 65.0 | 98.7 | |
| A new weight for every edge | 18.0 | 40.8 | 89.8% |
| 1,000 edges in five districts | 1.1 | 4.1 | 2.2% |

The second row missed its target, a third of the first. The contraction of the cells took about 20 s of it.
