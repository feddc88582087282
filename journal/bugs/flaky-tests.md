# Tests that failed now and then

Half of the full runs failed on one or two tests. To find more, the cluster tests ran with injected noise: SIGSTOP of the test's JVM for up to 1.5 s every
few seconds, random delays of messages, a random first leader, and stalls of `fsync` through `LD_PRELOAD`. Only the pauses found failures; the other first leaders and the
stalls of `fsync` found none. Nodes without the optimizing compiler were useless for this, since an index build then takes minutes.

| Cause | Fix |
|---|---|
| [New voters deposed the first leader](early-election-during-formation.md) | In the product |
| The scheduler read the membership for each job, so a node that came up during a pass served a later job before an overdue one | In the product: one read per pass |
| `cluster detach` set the umask of the test's JVM, which later nodes inherited | It runs in its own process |
| Two concurrent classes used the directory `small-heap` (found by reading) | The directory has the class's name |
| 40 blocking loads reserved 27 GB. Their estimate of 111 MiB covers text ids and spill files; they store 53 MiB | The blocking loads parse empty lines |
| A busy host raises the timeout scale, and an injected delay was then no longer late | Delays follow the scale |
| A request that an election or a late survey ended was sent only once | It is repeated, as the leader or an operator would |
| An election or Ratis's staging timeout ended a scenario before its check | The whole scenario is repeated with its fault, a bounded number of times |
| Pauses kept the timeout scale above 1 | The test allows the scale of a pause that it has measured itself |
| The dashboard replaced or filtered elements after the test had found them | The test waits, or reads in one script |
| A stopped node wrote into a temporary directory during its deletion | A failed deletion is only logged |

Each node has its own session, and Linux divides processors equally among sessions, so all suites together had the share of one node. Each suite now has
a session. Its effect on the rate of failures was not measured.
