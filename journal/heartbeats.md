# Heartbeats, and timeouts that follow the load

**Problem.** A node polled every value that it waited for each 150 ms, and the takeover of tasks had a fixed timeout of 300 ms. After a restart the compilers
starve the RPC threads, so healthy nodes were late, and their work and its transfers were repeated. In a prototype's run on 24 small nodes, 94% of the frames were "pending" answers.

## Options

| Option | Outcome |
|---|---|
| No hedges and no takeovers | The prototype's fastest, but a paused machine then costs the leader's 4 s |
| The mean delay of the answers, as the hedges had | One stage's mean starts at a guess, and learns nothing from answers that have not arrived |
| The largest recent delay | One paused peer raises its own timeout without bound |
| **A high quantile over the peers, and the node's own timers** | Chosen |

`ResponseDelays` keeps a decaying maximum per peer, in which a pending call counts with its age. It ignores the latest quarter of the peers, and at least two,
so the two machines that may fail raise no timeout. The loss of a whole zone does, up to the limit of 3 s. All stages of a node share the measurements.

A request for a value is now held until the value exists. One heartbeat per owner names one waiting value, and the answer says whether that has been computed. Without this,
an owner behind a slow link would answer heartbeats and never be bypassed: a value of one chunk looks the same whether it is waited for or on its way.

The chunks of a value were also requested one after another, and each takes two round trips, since large responses are fetched over the bulk connection.
At 3 ms that is 43 MB/s, or 150 ms for the 6 MB that a member of an upper group gets at full size (an estimate). Eight are now requested at once.

## The first run after a restart

Sixteen nodes of one thread on eight cores of a host with a load average near 100; `transport-22`, seed 77, 500 sources. The builds, of about 07c13934 and ffe6ceff, ran alternately.
All summaries were equal.

| | Polls | Heartbeats |
|---|---|---|
| Calls for values | 29,095, 29,805, 28,585 | 4,903, 4,825, 4,841 |
| MB sent | 130, 136, 142 | 85, 78, 88 |
| Sweeps of the first level, of 32 needed | 63, 55, 55 | 34, 33, 32 |
| Sweeps of cells | 62, 63, 68 | 52, 53, 53 |
| Takeovers, in two further runs | 111, 108 | 0, 15 |
| CPU seconds, mostly compilation | 127, 129, 124 | 99, 109, 118 |
| Seconds | 14.7, 14.4, 13.1 | 11.7, 12.7, 13.0 |

The leader's own tolerance for a stage's polls, and its failure detection, are unchanged.
