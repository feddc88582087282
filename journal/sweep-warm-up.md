# Warming up the sweeps

## Problem

Vector code allocates until the optimizing compiler has compiled it. The index build therefore ended with a small wave, which added 2 s to it and did nothing for a
node that restarted. `SweepWarmUp` replaces it: a background thread sweeps random programs with every kernel until its allocation per round stops falling.

## Measurements

One JVM with four threads, `transport-22`, on a busy host. The workers' time is in ns per distance; a warm run has 0.6 to 0.7.

| | Workers, first run | Process, CPU seconds: warm-up; first run; second run |
|---|---|---|
| No warm-up | 3.2 | |
| Warm-up | 1.07 | 13.5; 6.6; 2.4 |
| And no inlining of kernels and of their callers | 0.96 | 10.6; 5.0; 2.4 |
| And 50 times the thresholds for the code around them | 1.07 | 11.7; 4.6; 1.8 |

The node's options name fewer callers than the last two rows did, since readers have small hot methods in the same package.

The kernels themselves compile in under 2 s. The surprise was the rest: the compiler inlined them into each caller, and compiled the callers up to ten times. In the first job of
a real node, the compilers had 60% of the samples and the workers 26%. Fewer rounds on larger programs saved only a tenth.

The warm-up costs about as much CPU time as the old one; it no longer has a barrier, but competes with the build. Running it at every start of a node would hide it, and would
cost small local clusters 10 s per node for nothing.

## Restarts

One of seven nodes on a busy host was killed and restarted. Runs on `transport-23` took 0.41 and 0.47 s before, and 1.25, 0.47 and 0.83 s from 5 s afterwards. So the first run of
so short a job is still more than twice as slow: the node decodes its parts again, and opens its connections.
