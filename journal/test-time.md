# The time of the tests

**Problem.** `bin/test` took 26 minutes in Maven alone, and only then started the Python tests. There was no shorter command.

All figures are from a 32-core VM that other work kept at the stated load average, and each is one run unless it says otherwise. Wall times at such loads
are two to three times those of an idle machine, so only runs side by side and CPU times compare well. **No complete run of the new script, and no run on an idle machine, was measured.**

## Where the time went

Commit 13cda3d7, at a load of 30 to 160:

| Part | Wall time | Sum of the classes' times |
|---|---|---|
| Linted compilation and unit tests, in the reactor's order | 10 min | `consensus` 732 s, `control` 576 s, `ingest` 540 s, `engine` 497 s, all others 310 s |
| `system-tests`, four JVMs | 16.5 min | 3,565 s. `AcceptedJobsTest` 402 s, `FaultCampaignTest` 381 s |
| Python, one process | 42% of the tests after 11 min, at a load of up to 260 | |

## Changes

| Change | Its own gain |
|---|---|
| One build without linters, then concurrent suites | The system tests start after 38 to 70 s instead of 10 min, and the Python tests then too instead of after 26 min |
| The linters compile into `target/lint`, as a suite | Their CPU time, at least 270 s, leaves the critical path |
| Eight JVMs for `system-tests` | By arithmetic, 446 s instead of 891 s, if processors are free. The alphabetical order starts the two longest classes first |
| The classes of the shared cluster are a suite with two JVMs | With eight JVMs, seven shared clusters had used 2,221 CPU s halfway through, and kept running beside the fault tests. The whole suite with two took 2,184 CPU s |
| Two pytest processes | 421 s for all tests, at a load of 50 to 200 |
| The nodes of the Python tests run without C2 | 271 s, at a load of 70 to 100. Four classes of system tests, side by side, took 288 instead of 550 CPU s |
| Workers of test JVMs do not yield before they park | On two busy cores, five small derivations took 11 and 11 s instead of 23 and 22 s. Side by side, `SnapshotDeriverTest` 44 s instead of 62 s, `ChangeSchemaTest` 43 s instead of 54 s, three classes of `engine` no less |
| `ScaleFailureTest` partitions a workload once | Three fewer partitionings; not timed. Partitioning was 42% of its samples |
| `consensus` runs one class per JVM, in at most 3 GiB | On two shared cores, beside `control`, it took 315 s without a timeout; one test failed an assertion. `control` passed in 571 s |

The fast tier passed in 236 s at a load of 54 to 120, with 41 s for the build and 2,540 CPU s for the tests. Its longest class, `ScaleFailureTest`, took 136 s there and 58 s at a lower load.

On two processors the whole suite probably exceeds 90 minutes: the suites measured above, without `system-tests` and the Python tests' nodes, already add up to about 6,000 CPU s, or 50 minutes.

## What failed

- **Wrong guess: the suite mostly waits.** With all chains removed, it took 16 to 23 of the 32 processors beside other work. Of the nodes' CPU time, 28 to 30% was C2 and 3 to 13% C1. Two
  such runs, at a load of 200, were stopped after 11 and 13 minutes with about half of the system tests done. CPU time is now the limit, and the compilers of the other clusters' nodes are the next thing to cut.
- **`nice` does not bound the load.** The launcher starts each node in its own session, and Linux's autogroups give each session an equal share. On a saturated machine all test JVMs together get the share of one node:
  three in-process cluster tests timed out, and passed alone. A niced linter had not ended after 12 minutes.
- **The shared cluster without C2.** The whole suite saved only 13% of its CPU time, and `ResultQueriesTest.decodesOnlyTheCellsThatQueryNeeds` counted two and three times the expected decodings in two runs, probably because the slower export was hedged.
- **Test JVMs without C2.** `ingest` took 81 instead of 109 CPU s but no less wall time, and three classes of `engine` did not end in twice their time, because of the Vector API.
- **One poll interval of 10 ms.** A system test's condition is a request to its cluster, so those keep 50 ms.
- **More sharing of clusters.** Every class that starts its own disturbs a node or needs other options.
- **One reactor for the tests.** Maven starts a module only after those that it depends on, and 3.8 finds their classes only in a session with the phase `compile`. Hence one Maven process per suite, with a list of classes.
