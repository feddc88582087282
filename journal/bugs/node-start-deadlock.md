# A one-core node deadlocked as it started

- **Found by** a model tester who did not write the code, once in about 500 starts, and then with a debugger.
- **Symptom.** The node kept its port open, and neither registered nor exited.
- **Cause.** Virtual threads had one carrier. The announcer pinned it while it waited for a class. The thread that loaded the class waited for a monitor whose next owner was another virtual thread, which needed the carrier.
  Commits and read barriers needed a carrier too, so file I/O on virtual threads could stop a leader that kept sending heartbeats.
- **Fix.** The log's callbacks, early elections, the announcer, the meter of scheduling delays and the warm-up marker run on platform threads. Other virtual threads load classes too, and any fixed number of carriers can be pinned.
  So `CarrierMonitor` doubles the carriers twice a second once no virtual thread has run for 2 s, and removes them afterwards. A leader that completes no write for 45 s, whatever the cause, stops its member.
- **What failed.** Raising the parallelism and starting one more thread: the scheduler starts a carrier only when a task enters an empty queue or fills one, so the monitor submits probes until one starts.
- **Rejected.** Eight carriers on every node: that only makes the deadlock rarer, and 1,000 nodes on one host lack the threads.
- **Tests.** `CarrierMonitorTest` pins all carriers by a class initializer. `StalledLeaderTest` blocks the leader's state.
- **Cost.** One more platform thread per node, and a pool of idle ones on the leader.
- **The stalls that were seen once** are not explained by this. The deadlock never ends, while both slow loads did, and no thread dump of them exists.
