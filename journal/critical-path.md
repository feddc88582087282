# The critical path of a depot run

**Problem.** On 40 machines of 8 cores, `transport-31` took 11 to 14 s, although its CPU time would fit in 4 s, and six runs at once took as long as six in sequence.

**That idle time was not reproduced.** The only host had a load average of 50 to 140, so its idle time meant nothing. What follows is counted, measured in CPU time, or estimated.

## The trace

Every node adds up its steps by cause and level, and the leader keeps the median and the last node's end of each. The alternative was to pass each value's own critical path along with it.
That names one chain exactly, but it changes every value, and it hides whether one node or all were late.

`transport-24` in 1,131 cells of 16,000 vertices has five levels, like the full size. The cell and group sizes were patched for this. One thread took these CPU milliseconds for 500 sources:

| Level | Groups | Positions and arcs of one | Upward searches | Sweeps | MB of rows that it yields |
|---|---|---|---|---|---|
| 5 | 1 | 25,831; 198,441 | 211 | 153 | 24 |
| 4 | 4 | 18,704; 88,378 | 79 | 343 | 71 |
| 3 | 16 | 12,009; 41,013 | 67 | 721 | 163 |
| 2 | 64 | 5,725; 19,951 | 59 | 965 | 343 |
| 1 | 256 | 3,317; 12,951 | 61 | 2,099 | 723 |

The guess was that arcs dominate a group's sweep. They do not: it took 300 to 740 ns per position and block, mostly to store 512 bytes of rows and to read them again in the members' order.
Scaled to the full size, the chain of levels takes an estimated 1.5 to 2 s, which agrees with whole runs of 3.8 s on 400 machines. The rest of the 7 s must therefore be a limit per machine.
The likeliest is the network, whose tunnels use the nodes' cores: the copies of the result alone were 11 GB, or 280 MB per machine, and were sent before the cells' sweeps.

## Changes

| Change | Its own effect |
|---|---|
| [A higher stored level](stored-level.md) | Removes about nine tenths of those copies |
| [Eight chunks of a value at once](heartbeats.md) | An estimated 0.1 to 0.2 s per upper level at 3 ms |
| A group's rows in 32 bits until they are encoded | The two levels of `transport-24`: 215 to 138 ms and 722 to 446 ms; 129 to 84 and 465 to 320 in the quietest runs |
| Reading those rows 32 ahead | No gain within the noise; not kept |
| Rows of one vector for up to 16 sources | A cell: 17 to 11 ms. Groups: 5 to 25% |
| Groups that are read in stripes are cached by their blobs | A what-if fetches one group per upper level instead of all, and reads share the entries. Not timed |
| The memory estimate, below | Two concurrent runs on 40 machines instead of one, by the estimate itself |

## Concurrent runs

They did not overlap because each reserved nearly all memory. With extrapolated sizes, the share on 40 machines was 0.93: three copies of all cells' rows at 4 bytes, for cores
eight times the first level's, and all of it tripled. The rows really take about 42 GB of 700.

The cores are now estimated from the numbers of cells and groups. The hedges' copies shrink with the cluster's size, since a late node has many stand-ins. Large workers double the sum instead of
tripling it, and count a group's program only on the nodes that its cells span. The share is then 0.37. Clusters with small heaps keep their margins.

Freeing a cell's rows after its sweep was not built. A thread prepares up to eight cells, and has only ten on 100 machines, so it would save nothing there.
