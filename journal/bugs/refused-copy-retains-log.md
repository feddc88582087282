# A refused copy lost the log that its rebuild needed

- **Found by** an independent tester, who followed the advice of the refusal on real processes.
- **Symptom.** Copies were started beside the live cluster, exited, and were detached. `cluster rebuild` then found the logs of only two of four: it could take an older log, or find none.
- **Cause.** A node that finds a leader moves its logs from other addresses into `retained-*`, which no rebuild reads. A copy did so if its survey was faster than its refusal.
- **Fix.** It does so only once a leader has accepted its registration.
- **Test.** `ForeignVoterTest.copyKeepsItsLogForARebuildUntilItRegisters`.
