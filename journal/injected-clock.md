# A clock for the control plane's tests

**Problem.** Only the scheduler read an injected clock, a `LongSupplier` for which each test built its own offset. Failure detection, exclusions and their rechecks read `System.nanoTime`, so their tests waited in real time.

**Decision.** `ControlTimings` has a `Clock`, on which the leader measures all of these. `ControlCluster` gives its nodes one `FakeClock`, which follows the real time and can jump.
Blocking calls, the nodes' agents and the measurements of disks, links and tasks keep the system clock: they wait for real threads, and a jump would look like a fault.

| Option | Outcome |
|---|---|
| A stopped clock with a simulated scheduler | Not built. Ratis and the transport have their own timers and threads |
| A clock that runs ten times as fast, or many small jumps | Rejected on reading the code. The failure detector counts up to 250 ms of each jump, so its timeout of 3 s would be 0.3 s of real time, and a busy host would cause false alarms |
| Large jumps, 250 ms apart (`advanceUntil`) | Chosen. The detector takes each for a pause of the leader |
| One jump of 250 ms per round of probes | Chosen for the test of the detector itself: time passes only while probes flow |

**Measured** once each, on the same three cores of a busy host, in seconds:

| Test | Before | After |
|---|---|---|
| `keepsAHealthyNodeUpWhileTheLeadersProbesAreQueued` | 45.8 | 10.0 |
| `restartsAStepWhoseRequestIsLost` | 16.8 | 6.6 |
| `readmitsAMachineWhoseFaultyNodeIsDrainedOrDead`, two cases | 19.0 | 14.6 |
| `writesAroundAHungDiskAndReturnsTheCopiesOnceItRecovers`, two cases | 15.2 | 10.7 |
| `retriesAFailedIndexBuildButNotACancelledOne` | 4.6 | 3.8 |

Only the first gain is clearly above the noise. That test still covers 15 probe timeouts, and still fails if a pending probe is not repeated as an urgent one.

**Wrong guess.** Most slow tests of `control` do not wait for its timeouts. They start clusters, wait for elections or run hundreds of jobs, and a clock does not help them.
