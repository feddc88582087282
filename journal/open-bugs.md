# The tests of the open bugs

Independent testers (models), the independent checks and the runs on many machines found these. No fix was attempted when the tests were written.
A test must fail the same way on every host, so some show the cause instead of the symptom.

| Bug | Test | What it shows |
|---|---|---|
| A small node fails jobs | `AcceptedJobsTest` | The symptom, with 48 threads in 96 MiB |
| An accepted job exhausts the heap | `IndexedWaveTest` | One cause: a wave runs in a budget of 1,000 bytes. On a real node, 500 depots on `transport-20` in 64 MiB failed after 131 s of garbage collection, which is too slow for a test |
| Slow near the least memory | `AcceptedJobsTest` | The node's processor time. A tree's supersteps did not double in its least budget, so no counter shows it |
| Wide waves | `IndexedWaveTest` | The cause: the upward searches alone exceed the budget. 1,024 sources on `float-15` still completed in 96 MiB |
| Exports beside jobs, in both directions | `ReadResourcesTest` | The cause: both pools grant memory that a stage holds |
| Accepted, then no disk | `AcceptedJobsTest` | Only the exit code of a permanent refusal |
| 100 attempts | `JobProgressTest` | Planted faults. The loads of 417 and 505 s under faults remain unexplained |
| Unbounded retries, starvation, the wait for an index and its missing reason | `JobProgressTest` | The symptoms, with the real scheduler and fake steps |
| Time bounds under a new leader | `LeaderViewTest` | A job that has waited for four thirds of its bound still runs |
| Healthy nodes marked down | `LeaderViewTest` | Late probes of a node that answers everything else. The overload itself was not reproduced on one host |
| The index build, `path` with hubs, sentinel weights, hubs of a derivation | `UnusualGraphsTest` | The symptoms |
| `path` is refused | `PathTracerTest` | The symptom, with a small limit |
| Imbalance without the index | `ScaleFailureTest` | 2.9 with 3 sources on 64 workers |
| A revoked token after a rebuild | `VoterLossTest` | The symptom |
| Tokens after a new secret | `SecretReplacementTest` | The symptom. The refusal now names this cause |
