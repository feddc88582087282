# The stored formats of 0.3.0

**Problem.** A cell is one part in weight order, so a refresh rewrites 8 bytes per edge. A what-if reads the ids of all cells, shares each
part singly, and puts two counts per cell into the catalog. Every released format needs a reader forever, so all new ones are defined here together,
before any is written. [Stored formats](../docs/formats.md) describes each once it exists.

**Method.** One cell of `transport-20` (seed 4177; 217,422 vertices, 858,518 rows) and one of Bremen (22,343 and 46,730), stored by 13cda3d7.
A *night* multiplies 90% of the weights by 0.9 to 6, correlated in ranges of 16,000 local indexes. *Shuffled* ids are uniform below 8.5 G, and *sparse* ones below 2^63.
Times are thread CPU on a very busy 2.8 GHz Xeon, medians of nine. Patched sizes are computed block by block; that codec was not timed.

## Layers: numbering, placement and sharing

| Option | Consequence |
|---|---|
| Sections of one part | A refresh rewrites the topology |
| Interleaved part indexes | Origins alternate: 16,000 runs per refresh of 8,000 cells |
| A range of indexes per kind, and a table modulo the cell count | Changes every loop over a group's parts in repair, moves and inventories |
| **An artifact per kind, all in one placement table** | Part i of each is already on cell i's nodes. Repair is unchanged, and an unchanged kind costs one id |

Such an artifact is a **layer**. Code addresses a part by `layer << 24 | index`, so released parts are layer 0. Layer 0 gives the whole its id. A layer is complete or absent.

| Owner | Layer | Parts, for C cells |
|---|---|---|
| Snapshot | 0, weights | C |
| | 1, topology | C; vertex shards, names and vertex overlay at today's indexes; shard table; edge overlay; edge shards. Both overlays always exist |
| | 2, attributes | C |
| | 3, coordinates | C; bounding boxes |
| Index | 0, programs | As today |
| | 1, plans | C; a part without sections means no plan |
| Batch, forest | 0 | C; for a batch, then its groups |

| Subject | Rule |
|---|---|
| Ids | `open_stage` allocates consecutive artifact ids for the `layers` of its plan ([why no new command](layered-stages.md#committing-layers)). Layer k is written under the first plus k. An abort deletes all, and a commit the unused ones |
| Commit | `commit_layered_stage` commits all at once, the longest first, since it extends the table. A layer is *absent*, *reused* (an artifact id) or *written* (`base_id` or 0, part count, runs of written parts, bytes, exceptions). Layer 0 is always written |
| Sharing | The catalog overlays the written runs on the origins of `base_id`. Workers name no shared part. Origins stay flat, so a chain has no depth |
| Lifetime | Layer 0's entry has `layer_ids`, which count as references. No other layer refers to anything |
| Manifest, version 2 | Packed indexes and sizes, then digests, of the written parts only |
| Confirming shared copies | The leader looks up the layers and their origins in the reconciler's differences, and the table's replica nodes in the membership. A short part is repaired before the commit; nothing else is read |
| Catalog layout | As before, and `layers`: the cell count, the shard table's part, the edge shards' count, `closed_edge_count` and `weight_span` (its non-zero counts). The two counts per cell stay: in a part, they would make each planning step on the leader read a blob |

A what-if of k cells thus writes k weights parts and a manifest, and its log entry has at most k runs. Its catalog entry has at most two runs per cell that changed since
the last refresh. 

## The order of a cell's edges

Bytes per row; `transport` / Bremen. The first column uses packed columns, and the others patched ones.

| | By weight, today | **By edge id** | By source, with a permutation by id |
|---|---|---|---|
| Ends and ids, as loaded | 6.81 / 5.88 | **3.92 / 2.95** | 4.10 / 3.11 |
| With shuffled; sparse ids, `transport` | 8.19; 11.96 | **5.46; 9.23** | 5.64; 9.41 |
| Loaded weights | 0.08 / 1.18 | 1.12 / 2.34 | 1.06 / 2.37 |
| **New bytes of a night** | The whole cell: 7.5 / 8.0 | **1.38 / 2.46** | 1.23 / 2.49 |
| The same in packed columns | | 2.15 / 2.77 | 1.27 / 2.71 |
| The same with doubles | | 6.9 / 7.1 | 6.8 / 7.1 |
| `RadixSort` into weight order, ns | 0 | 31 / 30 | 91 / 40 |

The expectation was that the order by source is much smaller. It is not, once ids must be found. In **id order** a refresh is a merge, a stable sort by weight breaks
ties by id, the lowest id of a route's rule is the lowest position, and renumbering vertices moves no row. Its cost is a sort by source before a contraction or a plain search:
35 / 19 ns per row with `RadixSort`. A customization needs none.

**Two kinds of night miss 3 bytes per edge.** Doubles have 52 random bits. Bremen as two-way rows, with a factor per direction, takes 4.6 bytes per row, which is 2.7 per arc;
separate forward and reverse columns take 4.8, so arc codes stay.

## Snapshot parts

All new parts are a `Part`. Numbers are LEB128 unless stated, and local indexes are always the snapshot's. A row's **position** is its rank by edge id in its cell; an **arc index** is twice the position, plus 1 for the reverse arc.

| Encoding | Layout |
|---|---|
| Patched column | A count, then blocks of 256: minimum; width and exception count (a byte each); the low bits in 64-bit words; with exceptions, their high width, an index byte each, and their high bits padded to a byte. The writer takes the smallest size, and of equal ones the larger width |
| Ascending column | The first value (64 bits), and a patched column of the gaps, which starts with 0 |
| Digest | 128 bits of a SHA-256 |

| Part | Section | Content |
|---|---|---|
| Topology | `layout`, `vertex_ids` | As today |
| | `edge_ids` | Strictly ascending column |
| | `ends` | Patched sources; patched zigzag of target minus source |
| | `digest` | Of the other sections |
| Weights | `topology` | That digest; a reader refuses another |
| | `weights` | Patched column; of two weights, the smaller |
| | `arc_codes`, a feature | Patched column, with today's meaning. It holds the reverse weight and closed directions |
| | `closed`, a feature | Ascending positions of removed rows, which keep their last weight |
| Attributes | `topology`; `attribute.N` | The digest; a patched column for the layout's attribute N, in its own `WeightFormat`. One value serves both directions, and none is missing |
| Coordinates | `longitudes`, `latitudes` | Patched columns by local index, with mirrors and ghosts, so a line needs no second cell. The value is 0 if unknown, else 1 plus the offset from -180° or -90° in units of 10⁻⁷°, rounded to the nearest |
| Bounding boxes | `boxes` | Four packed columns by cell: the extremes of its owned vertices, 0 without any. A cell across the antimeridian gets a wide box |
| Shard table | `first_ids` | The ascending first id of each edge shard |
| Edge shard, edge overlay | `pages` | The ascending first id and the packed byte offset of each page |
| | `entries` | Pages of 4,096 ids: ascending ids; patched cells; the ascending entry indexes of cut edges; their patched second cells |

Whatever rewrites a cell's topology rewrites its weights and attributes, and its names and coordinates if a local index changes. A weights blob therefore identifies
a whole cell: it is the cache key of decoded views, and the written runs of layer 0 are the changed cells.

### The edge directory

| Option | Bytes per edge | Consequence |
|---|---|---|
| None, today | 0 | Every derivation reads every cell |
| Id to cell and position | The next row plus 2.5 | An insertion or a compaction changes entries in all shards |
| **Id to cells, in ranges of ids** | Five `transport` cells 0.40; Bremen 0.13. For 8,192 cells: shuffled 1.65, sparse 5.69 | The cell finds the position by a search or a merge |
| Truncated hashes | About 2.5 for any ids (estimate) | False matches, no locality for sorted files, and an unknown id is found late |

At full size, a snapshot with shuffled ids keeps its size (8.2 against 8.3 bytes per row, without vertices). With sparse ids it grows from 12.0 to 16.0, once per chain.

- There is a shard per cell, cut at quantiles of a sample of the ids. A lookup reads `pages` and one page by range.
- A cut edge lists both cells, which costs under 0.01 bytes per edge on both graphs, so no cell forwards an update. A hub's edge lists its one cell.
- An entry lists exactly the cells of its row, open or closed, and outlives a compaction. Removals and compactions never edit the directory; a hub promotion does.
- Added ids go to the overlay, which takes precedence. Above 65,536 entries it is merged into the shards that it touches; ids beyond the last shard start new ones.

### Changes

| Change | Written | Positions | The cell's plan |
|---|---|---|---|
| Weights | Weights of the listed cells | Stay | Stays |
| Removal | The same, with `closed` in both copies. Rewriting the topology would add 4 to 9 bytes per row and end the plan, also for a night's 20 closures | Stay | Stays; the arc is infinite |
| Attributes | Attributes of the listed cells; the index is shared whole | Stay | Stays |
| Added edge | Topology and columns of its one or two cells, edge overlay, cell table. The cells with a closed row of its id drop that row | Shift in those cells | Invalid |
| Added vertex, hub promotion | The same, and the vertex overlay. Local indexes follow [today's rules](derived-snapshots.md#local-indexes) | Shift | Invalid |
| Compaction | Only in a derivation that writes over half of the cells, once over 1/16 of the edges are closed: all cells drop their closed rows, and their unused ghosts and mirrors | Shift | Invalid |
| More decimals, or doubles | All weights and all programs, at the cost of a refresh | Stay | Stays |
| Another `WordScale` | All programs | Stay | Stays |

A derivation keeps the base's format whenever the new weights fit, which they alone decide. It updates `weight_span` by the changed cells, and takes the scale that a load would.
A unit per part would keep a what-if with a new decimal small, but every reader and cache key of the index would need a scale.

## Index parts

Bytes per vertex of a cell's sweep after a night; `transport` / Bremen. The customized rows come from the C++ prototype, which matched Dijkstra, and omit the sweep of its top (1.7% / 0.3% of the vertices).

| Option | Bytes | Note |
|---|---|---|
| Contracted, today | 26.1 / 16.3 | 6.5 / 1.7 arcs per direction |
| Mapped | 42, against 29 with the loaded weights | Earlier prototype, 16-bit weights only; saves 0.11 ns per distance of a cold run |
| Contracted, patched | 26.8 / 14.7, against 29.0 / 15.7 with the loaded weights | **For groups and cells without a plan** |
| Customized, today's encoding | 36.4 / 15.8 | 11.0 / 1.7 arcs |
| Customized, patched | 34.4 / 14.8 | |
| Customized, a bitmap per row of the plan | 25.6 / 11.6 | |
| **Customized, column gaps in the plan's rows** | **23.1 / 10.7** | The top adds an estimated 2 on `transport` |
| Only cores | 0.2 / 0.04 | A cold `distance` would customize a cell: 0.3 s on `transport` |

**Programs are not mapped**, since the index must not grow. The first design had a customized program refer to its plan, and a plan name its topology by a digest.
As built, a program repeats the plan's fronts, a plan is checked against the graph, and slots and entry arcs are computed ([customization.md](customization.md)).
[Stored formats](../docs/formats.md#index-parts) has the layouts.

- The matrix entry of each edge is computed on opening. Storing it would add 3.9 / 1.7 bytes per vertex. Nothing stored depends on the vector width.
- Planning is a further job of low priority, after a first index or a refresh that contracted cells with a missing or invalid plan. It writes layer 1 and shares layer 0.
- A small derivation's build keeps the base's groups. It opens only the changed cells, their neighbors if the index is pruned, and the members of the groups above them.

**Zero-weight components need no format.** Before a cell or group is contracted, each strongly connected component of zero arcs moves its edges to one member, and the others become its leaves at weight 0.
A sweep expresses that. A customization does not merge them. Routes and trees read the real rows.
The prototype merged across cells in the input; merging level by level is not measured.

### Pruning

A cell's part lists its pruned arcs. Certificates with a slack per arc were designed, but [a simpler rule](pruning-updates.md) needs none.
Ghosts keep the snapshot's addresses on every level, so [no part depends on a neighbor's numbering](index-stages.md).

## Results

| Subject | Rule |
|---|---|
| Stored level | Each cell's part names it, in the unused position of the reference column, so the version stays 1 and the catalog is unchanged. Parts are the cells, then the groups of the levels up to it |
| Columns | A group of the stored level has today's group column, in a part per 64 sources. A lower group has a cell's: the upward search and a checksum. A read sweeps down |
| Targets | They follow the level, as differences between consecutive targets. An export uses them for each cell whose requested targets they contain. A layer would add about 5,800 blobs for 10,000 targets |

[The stored level](stored-level.md) has the measurements. Differences from a base's result were not needed. Routes, sums and flows store nothing.

## Trees and exports

A forest stays a version 1 bitmap over the **open rows by (weight, id)**. That order is total, so it is the same for a released cell and its conversion.
`readRowsByWeight` computes it, and trees, their check, and the exports of forests and snapshots read only that view. Their rows and order stay.
Exports plan their pieces by the stored rows, closed ones included. Distances keep their order, because no stored snapshot's local indexes change.

| Option, on `transport` | ns per row | Bytes per night |
|---|---|---|
| A stored permutation: decode 13, gather 13 | 26 | 1.38 + 2.30, above the target |
| **Decode, sort, permute and pack into today's view, which is cached** | 88 | 1.38 |
| Decode, sort in reused buffers, gather only the ends | 46; 62 with doubles (sums of separate timings) | 1.38 |

A tree now takes about 65 core-ns per edge, on a faster host. **A snapshot's first tree will take an estimated 1.7 to 2.4 times as long**; later ones are unchanged while the views stay cached.
The second option was built. On a synthetic cell of 858,000 rows, decoding takes 11 ns per row, the sort 20, and gathering and packing 45.
Sorting only the leading 33 bits and then the ties took the sort of doubles from 80 to 35. Interleaving the columns before the gather was no faster: its 20 MB leave the cache.
The third option is the next step, then sorting only rows that a filter keeps.

[Attributes and coordinates](attributes-and-coordinates.md) lists how their layers depart from this definition.

## Released data

| Data | Reading |
|---|---|
| Snapshot without `layers` | `format.legacy.ReleasedSnapshotReader`. The view by weight is the stored cell. Topology and weights cost a decoding and a sort by id: 76 / 43 ns per row |
| Index, batch, forest, manifest | The same decoders: no new feature, level 1, no further layer. Their version 1 branches move to `legacy` |
| An unfinished build's `pruned` checkpoint | Its bits follow the old order. The new section has another name, and such a build starts again |

The first derivation from a released snapshot runs a **conversion** stage. It writes layers 0 and 1 with the same cells and local indexes, and shares the vertex shards and names.
Its commit records it in the base's entry, which owns it, and enqueues a reindex of the base. All later derivations start from it.
The base's old results still read its old parts and index. The base takes about twice its space until it is deleted.

## Types

```java
// format: no caller computes a part index of a snapshot itself.
final class PartId { static int pack(int layer, int index); static int getLayer(int id); static int getIndex(int id); }
interface PartSource { // Existing methods take a part id.
  boolean hasLayer(int layer);
  <T> T getComposed(int partId, DerivedKey<T> key, Supplier<T> function, ToLongFunction<T> sizeInBytes); // Cached by that part's blob; may read other parts.
}
interface PartSink { void writePart(int partId, byte[] content); }

// format.snapshot; each part's record has encode() and decode(byte[]).
record CellTopology(CellLayout layout, long[] vertexIds, long[] edgeIds, int[] sources, int[] targets) {}
record CellWeights(long[] weights, long @Nullable [] arcCodes, BitSet closed) {}
record CellRows(CellTopology topology, CellWeights weights) {}
interface SnapshotReader {
  static SnapshotReader open(PartSource parts); // Released if it has no layer 1.
  CellRows readRows(int cell);
  PackedCell readRowsByWeight(int cell);
}
interface EdgeDirectory {
  int findShard(long edgeId);
  void findCells(long[] ascendingIds, int count, int[] firstCells, int[] secondCells); // -1 for none.
}
record SnapshotWriter(PartSink sink) {
  void writeCell(CellRows rows);
  void writeWeights(int cell, UUID topologyDigest, CellWeights weights);
}

// engine; CellArcs gains int[] arcIndexes and omits closed rows.
CellArcs.load(SnapshotReader snapshot, int cell, Direction direction);
EdgesByWeight.load(SnapshotReader snapshot, int cell);
CellIndex.loadPart(PartSource index, int cell); // A SweepProgram for either encoding.
Optional<CustomizationPlan> CustomizationPlan.load(PartSource index, int cell);
PartBuilder.buildCell(SnapshotReader snapshot, int cell, @Nullable PrunedCell pruned, @Nullable CustomizationPlan plan);
Optional<long[][]> BatchReader.readStoredTable(int cell, int[] localIndexes, int[] sources);

// control, jobs, query
record LayerPlan(long baseArtifactId, int partCount) {} // StagePlan.layers; a layer without a write is reused.
ArtifactRecord.resolveBlob(int partId); ArtifactRecord.findReplicaNodeIds(int partId); ArtifactRecord.listChangedParts(int layer, ArtifactRecord base);
```

A load or a large derivation learns its part counts while it runs, so a written part beyond `partCount` extends the layer. The recheck needs the base's weights, so a derived index's stage lists the base snapshot as an input;
if that is deleted, the build prunes from the start.

## Work packages

**The first commit** changes no stored byte. It adds `PartId`, `PartSink`, `CellTopology`, `CellWeights`, and `SnapshotReader` with its first four methods and the released implementation, and moves the callers of `Cell.decode*` outside `ingest` to it.
After it, the packages edit disjoint files. Each pins its format with stored bytes in a test, and adds it to the manual.

| Package | Files | Content | Needs |
|---|---|---|---|
| 1. Readers | `common`, `format`, `format.snapshot`, `format.legacy`, `engine.graph`, `engine.mst`, `engine.verify` | The first commit; the patched column; all snapshot codecs; the tree's sort | |
| 2. Layers | `storage`, `control`, `query.artifact`, `jobs.stage` | The three commands, manifest, confirmation, stages on few nodes | |
| 3. Load | `ingest.partition`, `ingest.input`, `ingest.directory`, `jobs.load` | The directory's builder first; then cells in id order, attributes and coordinates. `InteriorOrder` must select the lightest neighbors itself | 1, 2; the switch of the load after 4 |
| 4. Derivation | `ingest.derive`, `jobs.derive`, `LoadDetail` | Conversion, refresh, what-if as tasks, compaction | 1, 2, the builder of 3 |
| 5. Customization | `engine.hierarchy.customize`, `format.index`, `CellIndex`, and `hierarchy.build` except for package 6 | Plans, both sweep encodings, faster contraction, zero-weight components | First commit; 2 to store plans |
| 6. Incremental index | `IndexBuilder`, `BaseIndex`, `CellContractionTasks`, `LevelPlanner`, `hierarchy.prune`, `jobs.index` | Builds by changed cells, certificates, the planning build | First commit, 2 |
| 7. Depot run | `format.result`, `hierarchy.query`, `hierarchy.simd`, `engine.strategy`, `jobs.sssp`, the rest of `query.result` | Stored level, targets, inbound runs | Nothing |
| 8. Routes | `engine.path`, `query.lookup`, `query.rows` | Routes, sums, flows, snapping, exports | First commit; 3 for attributes and coordinates |

Derivations switch before loads: the conversion accepts today's loads, so every commit in between works.
