# The metrics counted silent nodes as up

- **Found by** the independent tester of the operator's routine.
- **Symptom.** With scaled timeouts, the status showed two nodes down and the metrics none.
- **Cause.** [The fix of the status](silent-node-counts-as-up.md) missed the metrics.
- **Fix.** They use the same view. `/v1/ready` keeps the scaled timeout, since probes are that much rarer.
- **Test.** `SilentNodeStatusTest`.
- **Cost.** A scrape can take 1 s longer.
