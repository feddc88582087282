# The first tree on a cluster

A tree runs once a week, so its first run in a JVM is the one that users wait for. It took three times as long as the
third run. The CPU time per thread name (`/proc/PID/task/*/schedstat`, summed over the nodes) and the job's trace show
why. The host was shared, at a load average of 50 to 110, so only CPU times are given.

| Graph, nodes | Run | Workers | C2 | C1 | Network and calls | Collector |
|---|---|---|---|---|---|---|
| transport-26, 8 of 3 threads, after a plain search | First | 16.5 s | 11.2 | 1.3 | 1.7 | 0.2 |
| | Second | 7.2 | 1.6 | 0.3 | 1.5 | below 0.05 |
| kronecker-22, 12 of 1 thread | First | 6.0 | 7.0 | 1.7 | 1.5 | below 0.5 |
| | Fourth | 1.5 | 1.2 | 0.3 | 1.0 | below 0.05 |

## Warm-up

Every load is followed by an index step, also where no index is built. That step now starts with four forests of one
cell per worker. On kronecker-22 the workers' CPU time in the first tree fell from 6.0 to 2.4 s.
