# A node's own option let an abandoned rebuild lead

**Found by** a reading of the code, and reproduced by the developer of voter recovery.

**Symptom.** The source of an abandoned rebuild restarted with `--fault-tolerance 0` in a cluster with 2. It led, without the later rebuild's commits.

**Cause.** The rule for a sole voter read the option, which otherwise matters only when a cluster forms.

**Fix.** A node stores the cluster's value in `node.json`.

**Test.** `VoterLossTest.rebuiltSoleVoterWaitsWhateverItsOwnFaultToleranceIs`.

**Cost.** One more field there and in the response to a registration.

**Still open.** The option still applies until the value is stored, as after the loss of `node.json`.
`VoterLossTest.rebuiltSoleVoterWaitsAfterTheLossOfItsIdentity` is expected to fail.
