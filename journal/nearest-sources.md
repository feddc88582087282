# The nearest source of every vertex

`--nearest` read sources in the order of their smallest distance in a cell, until no later one could win. Hubs make those minima low, so it
swept dozens of sources per cell and transposed them all.

Node CPU seconds for `transport-24` with 500 depots, as Parquet, on a busy host:

| Option | Seconds |
|---|---|
| Keep only sources that are nearest at some core vertex or start in the cell, then sweep those whole, with their checksums (0d602de) | 19 to 30 |
| One scalar sweep of (distance, source) labels (chosen) | 4.5 to 4.9 |

The first was expected to leave about five sources per cell. With 500 depots in 72 cells, seven start in each, and a quarter of its samples were the transposition.
In the second, the sweep is a third of the samples and Parquet most of the rest. It yields no checksum, so its smallest distance is compared with the stored minima.

With fixed point, the source is packed into the low bits of a label, and the minimum has no branch.

Ties are defined on printed distances. Two exact sums of doubles may differ at one vertex and round to the same double further on, where the earlier source must win, although its label is
gone. The sweep therefore gives up when labels of different sources differ by less than four units in the last place of the job's largest distance. That cell or group then uses the old method,
as plain results do.
