# A base's manifest that could not be copied failed a derivation

- **Found by** `SharedPartCopiesTest` in a full test run, if the lost node happened to hold the manifest. The [confirmation of all copies](what-if-names-dead-holder.md) had caused it.
- **Symptom.** All 100 attempts ended with "some of the job's parts lack a copy".
- **Cause.** A shared part whose copy fails is written again under the new artifact, but a manifest cannot be. Release 0.3.0 went on without that copy, and the new confirmation required it.
- **Fix.** Three rounds try to restore shared manifests, and the last one requires only the parts. No read needs a manifest, and the repair keeps trying.
- **Test.** `LayeredStageTest.derivesFromABaseWhoseManifestCannotBeRestored`.
