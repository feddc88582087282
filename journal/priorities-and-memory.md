# Priorities, memory shares and the disk estimate

## The problem
Beside six analysts the nightly run took 16.5 s instead of 1.5, because one query step ran at a time and nothing
interrupted it. Each step was told that it had the node's whole budget, or half if another one ran, and the scheduler
compared only pairs of estimates, so three steps could be promised twice the heap. The disk estimate was 2 bytes per vertex and
source without an index: a job that wrote 110 MiB was refused as needing 5,721 MiB, and another filled the disks at source 822 of 900.

## Making a long stage yield
| Option | Verdict |
|---|---|
| Wait for the stage boundary | A load or a wide plain search has none for minutes |
| Abort the lower stage | Loses its work for a run of one second. Kept only for memory, at most twice per stage |
| Raise the workers' nice value | Needs no cooperation, and loses no idle cycles. But an unprivileged process cannot lower it again, and a thread inherits it from its creator: an event loop or a carrier thread that a worker happened to start would stay slow, and miss probes. Linux only. Not built |
| Pause at supersteps and abort checks | Chosen. Long loops already check for aborts |

A pause needs a bound, or a stream of high jobs starves the rest. Windows of wall time fail for a collective: while one node
pauses, the others wait at the barrier and recover their allowance, and then pause in turn. So a thread earns its pauses with
CPU time, four to one, up to 15 s, which covers a depot run at full size.

## Memory
| Option | Verdict |
|---|---|
| Every algorithm reserves each array from the node's pool | A failed reservation in the middle of a collective is a failed attempt, and nodes would need a protocol to reserve together |
| The leader grants a share of every node | Chosen. It is all or nothing without a message, scales with unequal nodes, and is part of the stage's plan |

The first stage does not know what will follow it, so it takes half of the free memory unless its estimate asks for more. That
costs a lone stage nothing while it needs under half, and an underestimate costs one repeated attempt.

The cache stays outside the pool. A stage's budget includes the cached cells that it holds, so shrinking the cache by the
stage's share would count them twice and decode every cell for every stage. Its values are soft references instead.

## Disk
No constant fits: a stored distance takes from 0.6 to several bytes, and pruning changes the stored count twentyfold. Admission
now uses a low estimate, and the scheduler projects the rest from the committed stages before each further one.
A first batch that alone fills the disks still fails by a refused write.

On two nodes with a tmpfs of 260 MiB each, 900 sources on `random-19` stored a first batch of 64, waited without a time left, and failed
10 s later: "the job needs about 580 MiB more disk, and 299 MiB is free". On the same disks, 830 sources on `float-18` without the index were accepted and wrote 21 MiB.

## The memory estimates
One constant, 22 bytes per edge and per cut edge, served all jobs. It refused index builds and trees that fit, and accepted searches that did not.
Measured on two nodes of one thread on a busy host, with admission's constants lowered. The figures are the budget of both nodes per edge.
`transport-22` and `float-22` were loaded at 17.8 bytes per edge. `random-21` has 0.72 cut edges per edge, and gets no index.

| Job | Graph | Failed at | Completed at | Old estimate | New estimate |
|---|---|---|---|---|---|
| Index, tree, `verify` of the tree | `transport` | Not reached | 9.7 | 22 | 15 |
| The same | `float` | Not reached | 12.9 | 22 | 15 |
| Tree | `random` | 30 (cancelled after 100 s) | 40 in 38 s, 51 in 15 s | 38 | 41 |
| `verify` of the tree | `random` | 51 | 64 in 67 s | 38 | 66 |
| Plain search | `transport` | 17.8; the search reports a need of 20.2 | 22.2 | 22 | 22 |
| Plain search | `float` | 44.5; it reports 47.3 | 50.2 | 44 | 50 |
| Plain search | `random` | 40; it reports 44.6 | 51 | 38 | 47 |
| `verify` of one source | `transport`, `float` | Not reached | 17.8, 20.2 | 22 | 21 |
| `verify` of one source | `random` | Not reached | 51 | 38 | 46 |

So a plain search does need more than a load. Power-law graphs and larger worker counts were not measured.

## An index that was built on larger nodes
With one thread per node, a depot run on `transport-22` completed in heaps of 72 MiB, and one on `transport-23` in 96 MiB. With four threads in 128 MiB it
ran out of heap while decoding a cell: an upward search reserved nothing, and a sweep at most half of a worker's memory, so every thread held a cell of any size.
Both now reserve the cell's estimate, and twice that if it exceeds half of a worker's memory. Two concurrent runs in 128 MiB then had no failed attempt until they were stopped, one of them at source 384 of 500.
With one thread, 64 sources on `float-20` in five cells complete in the smallest heap, 64 MiB, so no submission is refused for its cell size.
Such a run is slow: 500 depots on `transport-21` took 57 s with four threads in 96 MiB, and 0.6 s in 2 GiB.
