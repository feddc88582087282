# Runs on separate machines

The current figures are in [docs/performance.md](../docs/performance.md). These are the earlier runs and what each found.
Machines have 2 cores and 8 GB unless noted. Times are in seconds, and every finished run's summaries agreed.

| Commit | Cluster | Graph | Load | Index | Depots | Finding |
|---|---|---|---|---|---|---|
| de48592 | 64 machines | `transport-28` | 133 | 42 | 28.3, 14.4 | The first run costs twice the second: [warm-up](index-levels.md#the-first-job) |
| de48592 | The same, 384 nodes | `transport-26` | Over 240, 20 attempts | | | 147,000 connections, and busy nodes missed 4 s timeouts: [the grid](thousand-nodes.md) |
| 6bd899a | 25 of 8 cores, 1,000 nodes | `transport-26` | 139 | 24 | 18.4, 6.5, 5.3 | Losing two machines took 26.5 s and six attempts, as 80 nodes timed out one by one |
| ac135fb | 100 machines | `transport-29` | 159 | 221 | 21.8, 13.3 | One JVM [boxed its vectors](vector-boxing.md); a one-source job started several times at once |
| 5cb46f4 | 400 machines | `transport-31` | Never finished | | | [Links stalled](large-cluster-timeouts.md) |
| 6e87abf or earlier | 8, 16, 32, 64 machines | `transport-25` to `-28` | 72, 81, 91, 115 | 35, 36, 37, 45 | Medians 3.6, 4.6, 4.1, 5.5 | Before the [wide rows](wide-rows.md) |
| The same | 399 machines | `transport-31` | 211 | 79 | 25.4, 12.2 | The CLI added 8.6 s: [id resolution](vertex-resolution.md) |

The index's 180 s tail on 100 machines was first blamed on its upper levels, which have few workers. The garbage
collection logs of all nodes showed one outlier instead.

The rehearsal had the same share per machine as `transport-31`. Its memory (3.7 GB resident) and disk (1.2 GB) carried over:
4.1 and 1.3 GB. It could not show the network's behavior above 256 machines, so the large cluster, meant to be held for one
scripted run, was held for 40 minutes and four tries. A rehearsal with the full machine count and a small graph would have
missed it too, since pairs connect directly only when they have much data.

## One host, for comparison

`transport-26`, 8 nodes of 4 workers; the seeds differ.

| Commit | Load | Index | Depots | 16 plain sources | Tree | GAPBS per source |
|---|---|---|---|---|---|---|
| de48592 | 68 | 25 | 8.9, 4.8, 5.1 | 52.5, 20.0, 22.8 | 1.8, 1.2, 1.4 | 6.7, 4.7, 4.5 |
| 870acca | 48 | 24 | 4.2, 3.1, 3.5 | 13.7, 11.7, 13.9 | 1.9, 1.5, 1.3 | 7.7, 4.2, 3.8 |

The tree did not gain here, although it takes 0.6 s when no other job precedes it. The guess, not tested, is that the
plain search evicts its decoded cells or leaves garbage to collect. It was wrong: the first tree waited for the
[JIT compiler](first-tree.md), and the later ones ran on nodes that the benchmark had just killed and restarted.

On `transport-22` with seed 31, alternately, a first run of 500 depots took 31.4, 25.4 and 25.0 s at `baseline` and 2.26, 2.02
and 1.94 s at 1d659ac, the first version with the finished index.

## Task stages on 64 and 400 machines

Release 0.1.0 took 201 and 90 s for the load and the index of `transport-31`, 23.4, 11.1 and 11.4 s for the depot run, and 34.5 s with two
machines destroyed. From 8 to 64 machines its weak-scaling efficiency was 68% by medians. It was not rerun beside the task stages, and
the machines of two clusters differ.

**The rehearsal on 64 machines excluded healthy ones.** Eight concurrent depot runs saturated processors and links, so single checks
failed, and the leadership moved five times in a minute. The runs took 45 and 58 s in all. With exclusions that need
[4 to 12 s of failed checks](half-broken-machines.md), there was none, and they took 35 and 28 s.

**Bytes are the bottleneck there.** During concurrent runs, a machine spent about 90% of a core in user mode and 65% in
the kernel, probably for the overlay network, and its host took 25%. A run sends 2.7 GB for 0.64 GB of stored rows, and 3.3 to
4.5 GB beside others; hedges and steals are the suspected cause. The four concurrent stages also end together, so the cluster is
nearly idle for 2 to 3 of every 13 s. Staggering them was not tried.

**On 400 machines** a warm run takes 3.8 to 6.8 s, and the runs during the destruction of two machines took 6.6 and 5.9 s. Three things are open:

- The first run took 21.8 s and sent 61 GB in 2.1 million frames, against 19 GB in 0.15 million. The logs have over 800 takeovers of silent
  nodes in its first three seconds. Whether those, or the first reads of the upper levels' parts, cause the bytes was not determined.
- Forty runs took 184 s, or 4.6 s each, so running four at a time gains almost nothing. Meanwhile the leader once marked 53 healthy nodes
  as down, and once 10. No stage was restarted.
- The plain search had a work imbalance of 2.72 in its first batch (`ScaleFailureTest.balancesFewSourcesOnManyWorkers` is expected to fail). Its memory holds too few sources for 800 workers. At that rate 500
  depots take about 24 minutes.

## Other shapes, and 1,000 nodes

**The questions.** One host shows the processor time of `kronecker`, `raster` and `float` up to scale 26. It cannot show whether their searches still fit and finish at scale 30, where
a raster's top graph is four times as large and a power-law search sends 200 GB. Forty machines of 8 cores are the fewest that hold the power-law result. And do 1,000 nodes still take
2.5 times as long as 25 on the same 25 machines? One host has no memory for both the nodes and `transport-26`.

**The answers, at 73319927 with seed 8821.** These were the least even machines so far: during the first load, a quarter lost more time to their hosts than they computed.

| On 40 machines | Seconds | |
|---|---|---|
| `raster-30`: load; index | 238; 76 | One [false alarm](scheduling-delay.md#pauses-of-one-machine) cost 41 s |
| Its 500 depots | Cancelled at 43% after 315 | The planner expected 16 s. Workers computed 4% of the time, and otherwise waited at the barriers of the search over 11 million boundary vertices |
| `kronecker-30`: load | Cancelled after 305 | Two elections each repeated its second stage. `float-30` was not reached |

| `transport-26` on 25 machines, seconds | 25 nodes | 1,000 nodes |
|---|---|---|
| Load and index | 52 | 226, with two elections |
| Five depot runs, with equal summaries | 2.3, 1.4, 1.7, 1.1, 1.1 | 82, 23, 10, 6.3, 6.1 |

So 1,000 nodes take 5.6 times as long when warm, against 2.5 in 0.1.0: the 25 became faster, and the 1,000 slower. Their first runs are the compilers' work. A node with 67,000 vertices skips the warm-up, sweeps three cells per run,
and needs four runs to compile its vector code. In the fifth, 129 groups of the third level took 43 ms each, but the last ended 2 s after the median, and each lower level waited for it: 40 processes share 8 cores and the host's neighbors.

**The second try, at 73efa9d6 on 38 machines** that remained of [the third full-size run](where-the-time-goes.md#the-third-table-73efa9d6-on-40-machines), with the same seed:

| Seconds | Load; index | 500 depots |
|---|---|---|
| `float-30` | 142; 172, most of which it waited for the disk space that the raster held | 18.3, checked by certificate. It sent 71 GB |
| `kronecker-30` | 138; 80 | 54.9 in one batch, checked by certificate. Progress stayed at 0% for 33 of them. It sent 84 GB and stored 32 |
| `raster-30` | 84; 39 | Cancelled: 192 sources were stored after 115, and 256 after 219. No answer was checked |

With [Δ no longer collapsing](lane-supersteps.md), the raster's first batch took 2,401 supersteps and sent 116 GB; its progress fell back once, probably when its lanes were widened. That batch exceeded the 55 s that a fault may repeat,
so the next got 64 sources, and took 3,252 supersteps and nearly as long. The supersteps follow the core's diameter, and fewer sources balance worse (3.4 in all, against 2.7). Batches of a core search
now ignore the previous one's time, which should give three batches and about 320 s. The budget did not allow measuring that.
