# The adoption of a second forked node was refused, and three tests raced

**Adoption.** A node refuses `cluster resume` while its history has a leader. A node that was adopted just before runs a member of the other history, which has a leader but no commit yet.
No version conflicted, so the survey counted that leader. The decision now omits the servers of the adopting history. Nothing was lost, and a repeated command would have succeeded.
`logsOfAnotherConfirmationDoNotCompleteARecovery` failed 6 of 30 runs before and none after; `adoptsANodeWhileAnAdoptedMemberHasNoEntry` holds that state, and failed 10 of 10 before.

The same CI run, on a loaded host, showed three errors in tests. Each keeps its assertions and timeouts.

| Test | Error | Now | Failures before, after |
|---|---|---|---|
| `finishesADrainWhoseLeaderDiesDuringItsMoves` | It held copy requests until the old leader had restarted, so also those of a quick successor, which waits 2 minutes for them | It holds them only while the old leader runs | With a restart 1.5 s slower: 3 of 3, 0 of 10 |
| `expiresOnlyTheOldChunksThatNoJobNames` | Each of its three clock jumps could count as a stall of the blocked job. Three stalls fail a job, which releases its chunk | The cluster's stall and blocked timeouts exceed the simulated time | With 0.5 s around each jump: 10 of 10, 0 of 10 |
| `StalledAppendTest` | The details of the index build were committed after the partition, so the candidates' logs were too short for a pre-vote | It waits for that commit and equal logs, and asserts them at the breakpoint | 1 of 8, 0 of 32. Without the lock of votes it still fails |
