# Certificate checks

A stored result must be checkable at sizes where no sequential oracle fits, by code whose errors do not
coincide with the kernels'. Figures are worker CPU time in a warm JVM on a shared, loaded 32-core host.

## Distances

"Every reached vertex has a tight incoming arc" is not a certificate: a zero-weight cycle, or doubles that
absorb a small weight, support any distance that is too small. So only a tight arc from a strictly smaller
distance counts at once, and arcs between equal distances pass on existing support, to a distributed fixpoint.
Support is a 64-bit mask per vertex, so memory for those arcs does not grow with the batch. Each iteration
exchanges all boundary masks, which is slow for a zero-weight path that crosses cells thousands of times.

| Variant, 16 sources, 8 workers | transport-22, ns per edge and source |
|---|---|
| Tight arcs written to the masks | 13.1 to 15.2 |
| Tight arcs written to a bitmap that fits the L1 cache (kept) | 11.4 to 14.0 |
| Both ends written, so that no store address depends on a distance | 10.5 to 12.6 |

Kronecker-22 takes 14 to 20 ns. The aim was a few ns, and is missed. The guess that the stores were the cost
was mostly wrong: the differences are near the noise, so the simpler of the last two stays. The likely cost
is two random reads per edge in a 1.4 MB array, since edges are sorted by weight. Interleaving eight sources
in a cache line would share those misses, and is the next thing to try.

## Forests

Running the kernel again would repeat its errors. The check instead contracts the claimed edges only, and unclaimed edges
merely follow and must be heavier than each edge they pass. It names vertices by their ids, not their addresses, and uses
neither hub levels nor the kernel's moving of endpoints. It shares the part format and the exact sums with the kernel.

The first version merged groups by random mating, to differ from the kernel in that too. Transport-26 took 16 s of CPU,
twice the kernel, but a power-law graph took over ten times the kernel. Mating removes a quarter of the groups per round,
and the unclaimed edges of an expander survive until the last rounds. Each row adds to the one above (`kronecker-22`,
8 workers, three warm runs; the kernel took 0.9 to 2.6 s in the same processes):

| Variant | CPU, s | Supersteps | MB sent by one worker |
|---|---|---|---|
| Random mating; an object per candidate and two hash lookups per edge and round | 16.9 to 17.9 | 136 | 54 |
| Arrays, and one hash lookup per group | 10.4 to 12.0 | 136 | 46 |
| Whole trees per round, by pointer jumping with deduplicated queries (kept) | 4.3 to 7.6 | 87 | 15 |
| Group indexes cached per cell (dropped: within the noise) | 4.2 to 4.6 | 87 | 15 |

The check still takes about four times the kernel there, since the kernel's hub levels drop most edges before any round.
Kronecker-26 was not run.
