# A derived snapshot kept a manifest that had lost a copy

**Found by** an independent test that kills a holder of the base's topology manifest, derives, and then wipes the other two holders.

**Symptom.** Every answer was right, but `lost_count` stayed at 1 after the base was deleted, for as long as any snapshot of the chain existed. `cluster wait` never succeeded again,
and the status told the operator to delete the snapshot.

**Cause.** A derived snapshot keeps the manifest of each layer that it reuses, and of each artifact that stores one of its parts. `SharedCopies` confirmed only the parts.

**Fix.** It confirms and restores those manifests too. A manifest cannot be written again under another id, so one that cannot be restored does not delay the acknowledgment further.

**Rejected.** Deleting the manifest with its artifact: that changes what a deletion does on replay, and a reused layer is not deleted.

**Test.** `LayeredStageTest.restoresTheManifestsThatOutliveTheBaseBeforeItAcknowledges`.

**Cost.** One lookup in the catalog per origin.
