# A node's start and its first job

Five voters took 5.5 to 8 s to start, and a JVM's first job costs up to five times the CPU of its second (see
[boruvka.md](boruvka.md)). All figures are CPU seconds of the whole node processes, compilers included, on Temurin 25.0.3.
The 32-core host was shared, at a load average of 40 to 190. Wall times varied threefold and are left out, and equal
configurations differ by up to 30% in CPU time. Workers that wait for a core also contend less than they would on a
dedicated machine. Each figure is one run, and every run gave the same forest weight and distance sum.

## Compiler options

One node, 8 threads, kronecker-22, restarted before each run. The warm runs cost 1.9 to 4.2 s (tree) and 2.9 to 4.9 s
(one source, no index), with no pattern among the options.

| Options | Start | First tree | First search |
|---|---|---|---|
| JVM defaults | 9.0, 9.6, 9.4 | 12.9, 11.4, 9.9 | 14.6, 12.8, 8.4 |
| Lower tier 4 thresholds for all code (the previous choice) | 20.3, 23.4, 25.4 | 12.7, 13.9, 10.5 | 11.8, 9.9, 10.9 |
| Thresholds times 0.1 for this project and fastutil (chosen) | 9.6 | 10.2 | 10.5 |
| Lower loop thresholds only | 10.7 | 13.7 | 15.4 |
| and 3 compiler threads instead of 12 | 8.3 | 18.7 | 14.1 |
| and no branch profiles | 11.9 | 15.7 | 15.3 |
| and blocking compilation of the engine | 10.1 | 11.5 | 10.6 |
| No tiered compilation | 15.8 | 11.5 | 10.0 |

One node, 4 threads, transport-22, new before each run, so that the load is the first job:

| Options | Start | Load | First tree | First search, two sources |
|---|---|---|---|---|
| JVM defaults | 7.0, 7.8 | 60, 68 | 3.7, 2.6 | 6.1, 5.5 |
| Lower thresholds for all code | 15.8, 20.3 | 59, 65 | 2.6, 2.6 | 6.0, 6.5 |
| Times 0.1 for this project and fastutil | 6.2 | 53 | 4.2 | 6.5 |
| Times 0.02 for them | 8.2 | 72 | 4.3 | 9.0 |
| Lower loop thresholds only | 8.1 | 69 | 2.8 | 7.2 |
| No tiered compilation | 14.1 | 74 | 3.1 | 7.2 |
| Defaults, and a cache with method profiles (see below) | 4.7 | 60 | 2.3 | 4.2 |

The one clear effect was unexpected: the start was not mostly class loading. Lower thresholds for all code sent the
start-up code through C2, and five nodes used 99 s instead of 42 s. No option shortened the first job beyond the noise.
The thresholds stay low for the workers' code, because they gained in the earlier measurement on 32 threads and now cost
nothing at the start. That gain has not been confirmed for the restricted form; it needs an idle host.

## An ahead-of-time cache for nodes: not kept

The training run was a three-node cluster in one JVM, which loaded a small graph and ran both kinds of job. It took about
30 s, which every rebuild would pay, and wrote 55 MB.

- Five nodes started with 68, 65 and 64 s instead of 90, 89 and 81 s (thresholds lowered for all code). With only the
  quick compiler it was 18 s instead of 22 s, so class loading is about 1 s per node.
- With `--add-modules=jdk.incubator.vector`, which the index needs, JDK 25 does not archive the module graph, and so
  stores no linked classes. The last row above is therefore a build without that module, trained at scale 18. It is the
  best row, and worth another trial once the Vector API has left incubation.

A warm-up job at the node's start was not tried.

## Less work for the optimizing compiler

In a load and two nights of `transport-22`, the compilers took an estimated 45% of a node's CPU time. A third of it went to plumbing: connections, the blob store, Jackson, method handles,
and the Vector API's own methods, whose compiled code no optimized loop calls. Hot methods were compiled three to ten times.

`transport-24`, eight nodes of four threads on an idle 32-core EPYC, new JVMs, commit 9a11314f. Two runs each; a first run on a new host, which took a third longer, is left out.

| Options | Load and index, s | First night, CPU s | Second night, CPU s |
|---|---|---|---|
| Thresholds times 0.1 (before) | 22.3 | 326 | 255 |
| Default thresholds | 21.6 | 291 | 245 |
| Default thresholds, and directives that exclude plumbing | 21.8, 21.4 | 289, 285 | 255, 236 |
| Default thresholds, and `InlineSmallCode=700` | 21.2, 20.1 | 290, 285 | 233, 239 |
| **All three** | 19.3, 20.0 | 264, 269 | 231, 247 |
| And `FreqInlineSize=150` | 18.9, 19.2 | 265, 270 | 246, 248 |
| With 400 and 100 instead | 18.6, 18.6 | 257, 274 | 229, 247 |
| Thresholds times 0.1, and directives that name what to optimize | 21.0, 20.4 | 301, 292 | 277, 266 |
| And no uncommon traps, to avoid recompilations | 21.5, 19.7 | 362, 299 | 314, 298 |
| And fewer loop optimizations instead | 19.8, 20.7 | 312, 295 | 267, 265 |

The low thresholds were a loss. A list of what to optimize leaves hot library code slow, which the second night shows, so `deploy/compiler-directives.json` lists what to exclude.
Jackson is not in it, since lists of a million targets are JSON. Lower `FreqInlineSize` gains a little more, but a vector loop allocates if one of its helper methods is not inlined.
A tiny `MaxNodeLimit` per package has the effect of an exclusion without a file, but only by making the compiler fail.

## The first depot run after a restart

`transport-24` on two nodes of three threads, which is the work per node of scale 26 on eight; a busy Xeon, commit 0a7c429a. The run starts 14 s after the nodes, so their [warm-up](sweep-warm-up.md) has ended. CPU seconds of both nodes, in three alternating series; all summaries were equal.

| Options | Start and warm-up | First run | Median of the next four | Ratio |
|---|---|---|---|---|
| **The product's** | 28, 27, 26 | 14.4, 15.3, 15.2 | 6.9, 7.1, 6.5 | 2.1, 2.2, 2.3 |
| A cache with method profiles, trained on this very work | 24, 26, 21 | 14.4, 15.7, 15.1 | 7.4, 7.3, 6.6 | 2.0, 2.2, 2.3 |
| The same with the Vector API on the boot class path, so that classes are linked | 28, 26, 25 | 13.4, 11.9, 13.4 | 6.7, 6.2, 6.8 | 2.0, 1.9, 2.0 |

The target is 2, and is missed by a tenth. The supported cache gains nothing. The other gains 14% with an arrangement that the JDK does not support, and was not kept. In another three series, touching the heap at the start changed nothing either: 2.2, 2.2 and 1.9 against 2.0, 2.2 and 2.2.
Of a first run's 11.3 sampled seconds, the compilers had 3.0, decoding the index 1.2 and the collector 0.5.
