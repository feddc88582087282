# Scheduling steps

## Problem
A step uses every node, so jobs share the cluster by taking turns. The control plane's share of a small job must be
tens of milliseconds, and no accepted job may wait forever.

## Dispatch
One call per participant starts the step and returns its result, so there is no polling, and a killed participant breaks
the call at once. Aborts need no message of their own: every probe and every dispatch carries the set of attempts that
may run, with (term, sequence), and a node aborts whatever its newest set lacks. That one rule covers cancellation, a
retry overtaking its abort, and a deposed leader.

A one-step job costs three commits (submission, intent, step) and, when this was measured, one more to confirm the read.
With nodes in one JVM, an
in-memory network, real fsyncs and steps that only write seven small parts, on a shared host with a load average of 34:

| Nodes | Until writes are accepted, s | Submit to complete, median ms | Worst ms | Jobs |
|---|---|---|---|---|
| 5 (cold JVM) | 2.6 | 37 | 70 | 41 |
| 100 | 1.2 | 35 | 85 | 41 |
| 1,000 | 6.8 | 212 | 278 | 5 |

Committing the next intent together with the previous step would save one commit per step. It was not built, because it
would save milliseconds of a wave that takes seconds.

The assignment grew with the square of the node count; [thousand-nodes.md](thousand-nodes.md) has the remedy.

## Turns
Users go round robin, and so do the jobs of one user. First come, first served within a user would be better for
their mean completion time, but several analysts often share one account, and a one-source job must not wait for the
whole depot run. Turns are counted in steps, not in seconds, so a user with long steps gets more time.

A step that does not fit beside the running one blocks those behind it. Letting smaller steps pass would starve it.

## Small jobs
With one query step at a time, a one-source job waits for a wave and for every analyst before it. Refusing jobs whose
estimated wait exceeds 3 s would meet the target but break scripts that queue a few dozen. Small jobs instead run beside
the wave, eight at a time and four per user. `bin/benchmark --scale 26 --seed 5 --nodes 8 --jobs analysts`, one run on a
shared host at a load average of 65 to 125:

| | Median s | Worst s |
|---|---|---|
| Start of 79 one-source jobs | 0.33 | 2.55 |
| Their completion (0.55 s alone) | 1.8 | 6.1 |
| 32 refusals | 0.16 | 0.53 |
| The depot run beside them (6.0 s alone) | 10.7 | 12.2 |

The previous scheduler was not timed. The first version of this one started a job several times at once, each attempt
fencing the last, because "one step of a kind at a time" had also been the only check that the job was not running.

## Bounds
An attempt limit alone fails jobs too early when failures are instant, and a time limit alone fails them during a long
outage that is within the promises. So failed attempts are counted (100 per step, replicated, with delays up to 2 s),
while time is counted only when no attempt can start at all. Running out of memory beside another step is retried
alone before it fails the job.
