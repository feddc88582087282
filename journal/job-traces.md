# Job traces

**Problem.** The dashboard must show imbalance, re-relaxation and converging traffic per superstep. The raw data is
supersteps × workers × 10 counters: 2,000 × 1,000 × 10 values for a large run. It cannot go through the Raft log, and a job's
record also travels with every step assignment and every read of the job.

**Where to measure.** The kernels count work in five different reductions, and none times the barrier. Wrapping each
worker's `Exchange` gives times, bytes and frames for every kind of step, loads included, with no change to a kernel. Work
needs one call, `Exchange.recordWork`, where it is already counted. A browser test checks that the trace's sums give the
job's `work_imbalance`.

**Options for the reduction** (reasoned, not measured):

| Option | Why not |
|---|---|
| Each worker downsamples, then one reduction | The maximum of sums is not the sum of maxima. A hub that makes a different worker the busiest in each superstep would look balanced |
| Add the counters to every barrier's operand | Wraps every reducer and copies every operand, on the critical path; and a superstep's wait is only known after its barrier |
| **Keep 256 supersteps locally, reduce them at once, downsample the result** | Chosen: 20 KiB per worker, and one extra barrier per step and per 256 supersteps |

**Options for storage:**

| Option | Why not |
|---|---|
| The leader's memory | Lost at a fail-over, which is when one wants to look |
| An extra part of the step's artifact | Readers derive a part's meaning from its index, and it costs three more fsyncs per step |
| **LEB128 values in the step's output** | Chosen: at most 96 rows and 64 groups of ranks, under 4 KiB in the tests |

A fixed 96 rows per step would give a job of 60 waves 5,760 rows for a plot 400 pixels wide. The number of steps is not known
in advance, so step k keeps 96 / k rows and at least 6: under 600 for the same job.

**Progress.** The first version counted committed sources and guessed the running wave's width from earlier waves. Looking
at a real run showed the flaw: 500 sources fit one wave, and the job stood at 0% until it was complete. The workers now
report the wave's share of the remaining sources when they choose its width.
