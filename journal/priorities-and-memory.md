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
