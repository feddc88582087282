# A task that had preempted another never yielded

- **Found by** the fault harness's working day, on nodes of one thread: small reads took 20 to 80 s.
- **Cause.** Thread dumps showed a contraction of low priority suspended for one of normal priority. That ran on the substitute thread, where `yieldThread` did nothing, so every read on the node waited for its end. A route needs many rounds, and waited in each.
- **Fix.** A substitute has a substitute of its own, to a depth of four: a task of each priority, and a read.
- **Test.** `TaskExecutorTest.preemptingTaskYieldsInTurn` fails with the old depth.
