# Inbound runs

**Problem.** Distances to the depots needed a second snapshot with swapped columns, and its index.

| Option | Consequence |
|---|---|
| A flag in each search, sweep and read | About 20 classes, all under active change. Not built |
| Parts that are transcoded to those of the reversed graph | Fully transparent, but decodes, encodes and caches everything twice. Not built |
| **A flag on the `PartSource`** | Five decoders check it. All composed values are cached apart without their code knowing |

A contraction hierarchy is symmetric: positions and slots are assigned for both sets of arcs, so the reversed program is the same arrays with the two sets
swapped. The first inbound run after an outbound one therefore decodes no sweep. Pruned arcs are on no shortest path in either direction.

The risk is a new decoder of arcs that ignores the flag. That happened once within the hour, with the arcs into hubs. So the index's property tests
run half of their directed cases inbound too, routes included.

On France, inbound runs took 0.48 to 0.60 s and outbound ones 0.47 to 0.61 s, four of each in turn.
