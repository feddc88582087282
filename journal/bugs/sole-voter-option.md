# A node's own option let an abandoned rebuild lead

**Found by** a reading of the code, and reproduced by the developer of voter recovery.

**Symptom.** The source of an abandoned rebuild restarted with `--fault-tolerance 0` in a cluster with 2. It led, without the later rebuild's commits.

**Cause.** The rule for a sole voter read the option, which otherwise matters only when a cluster forms.

**Fix.** A node stores the cluster's value in `node.json`. Without it, as after the loss of that file, a sole voter reads the value from the catalog in its log.

**What failed.** `node.json` alone: the option still applied after its loss.

**Tests.** In `VoterLossTest`: `rebuiltSoleVoterWaitsWhateverItsOwnFaultToleranceIs` and `rebuiltSoleVoterWaitsAfterTheLossOfItsIdentity`.

**Cost.** One more field there and in the response to a registration. A sole voter without that field replays its log twice, and answers no survey during the first replay.
