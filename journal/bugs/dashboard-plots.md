# A job's plots disagreed with its metrics

- **Found by** models that used the dashboard in a browser.
- **Symptom.** A run with the index had five empty plots and "Relaxations per arc 0.00×". Plots had two more supersteps per step than `job show`. After a node's loss, "Totals over the job" showed 28% of the work.
- **Cause.** The plots divided by the supersteps of task stages, which have none. A step's counters were taken before its last reductions, and its trace after them. The totals leave out steps with another worker count.
- **Fix.** Plots of supersteps use only collective steps, or say that they do not apply. A step's supersteps, bytes and frames are the sums of its trace. The caption says how many steps the totals cover, since ranks of different worker counts cannot be added.
- **Tests.** `DashboardTest`: `showsOnlyThePlotsOfAnIndexedRunAndThenItsDeletion`, `tracesTheTotalsOfEveryKindOfJob` and `namesTheStepsThatTheTotalsOfTheWorkersCover`.
- **Cost.** New jobs report slightly more supersteps and bytes. Stored jobs keep their metrics.
