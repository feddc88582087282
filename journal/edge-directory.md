# Derivations through the edge directory

**Problem.** A refresh cost 1,330 core-ns per edge: a hash join with the ids of all cells, and a sort and a rewrite of each cell. A what-if of 20 edges
read every cell, on all nodes, and took one of the few slots for collective stages. [The formats](stored-formats.md) removed the causes; this is the derivation on them.

## Measurements

`transport-22` (seed 31, 16.5 M edges), four nodes of two workers on eight cores of a 2.8 GHz Xeon with a load average near 90. Both builds ran at once and took turns.
A refresh reprices 90% of the edges from a sorted file on the nodes, and closes 20. Its figures are the last five of seven runs, as median and range.

| | 13cda3d7 | Now |
|---|---|---|
| Refresh, CPU of the workers, ns per edge | 966 (896 to 1,031) | 218 (202 to 230) |
| The same for the whole nodes, with their compilers | 1,311 (1,235 to 1,479) | 410 (380 to 427) |
| What-if of 20 edges until the snapshot exists, s; two medians of six | 0.71 and 0.87 | 0.20 and 0.25 |
| The same with its index, s | 2.9 and 3.8 | 1.2 and 1.4 |

A refresh writes 1.39 bytes per edge (seed 11). **The prototype's 118 ns were not reached**, although it ran on a faster processor.
The rest is flat. In one process, without the fingerprint's SHA-256, a refresh takes 209 ns and allocates 190 bytes per edge. No method has over 6% of that, except for unpacking columns with 15%.
With doubles it takes 406 ns, of which parsing is half.

## Routing

The first two gains are from separate runs on the same busy host.

| Step | Gain |
|---|---|
| Two shuffles of packed blocks, to the directory's shard and on to the cell, and a merge with the cell's ids (ac68f158) | Workers: 880 to about 300 ns |
| Each table on its own, in batches that stay in the cache (5f179d71) | About 300 to 265. **Twenty closures had made every shard and cell of a sorted file need a sort** |
| Four narrow values per store (5301e784) | 1.4 to 0.8 ns per packed value, alone. Four per load gained under 15%, and was not kept |
| Rows are routed while their chunk is converted, and a parser looks up rows that fill a quarter of their pages (8b8dc6f4) | 252 to 209 ns in one process |

A shuffled file takes both shuffles and two sorts: about 315 ns, measured before the last step.
Not built: decoding only the edge ids of a cell whose counts do not change, which the profile bounds at 6%.

## A small change

| Option | Consequence |
|---|---|
| A task per changed cell | A task's parts are fixed when its stage opens, so parsing and routing need a stage and a checkpoint before it |
| One worker, which gives up if the change is scattered | A scattered change pays twice, and admission knows nothing |
| **A survey at the submission, and a collective stage on the nodes of its cells** | One program serves every size. The files are parsed twice |

The survey parses up to 512 KiB, and looks up 12 shards and 12 vertices. It estimates the further cells from those that only one sample has (Good-Turing),
so 5,000 edges of one district with shuffled ids should count as one cell, and 400 scattered ones as about 400. Disk and memory are reserved for those cells. Results do not depend on it.

Two checks read every cell, and now rarely run:

- **The weight format** stays if the new weights have headroom: the old ones either have it too, or need none. So no largest weight is stored.
- **Other spellings of a text id** cannot exist if all ids, old and new, are normal forms. The load records that.

## Closed rows

The design let each cell compact itself, and let the directory list a superset of a row's cells. Both fail for a closed cut edge that one cell has dropped:
the other keeps a ghost that its owner no longer knows, and a hub promotion leaves that address stale. So **a cut edge always has both rows**.
All cells compact together, an id that is added again is dropped in both cells, and a promotion updates the directory. A missing row then always means an unknown id.

A closed row keeps its ghost. The merging of groups had assumed that every ghost has an arc, and failed on the first removals.

## A lost machine

A refresh is one collective stage, so a loss repeats all of it, not only that machine's work. Tasks could start only after the routing, which with the parsing is about 70% of the stage,
and they would need three durable copies of the routed rows. That would cost every night about as much as it saves in one with a fault. This is an estimate; it was not built.
A small derivation is repeated only if it loses one of its own nodes.
