# A successful cancellation said that the name exists

- **Found by** a model that had not written that code, with two clusters that exported and cancelled under shared names behind a proxy with random delays.
- **Symptom.** `server-export cancel` stopped the export, and then exited with 2 and "already exists with other content".
- **Cause.** Its last step asks whether the export has finished meanwhile, with a call that refuses another export's manifest.
- **Fix.** It only compares the manifest's fingerprint.
- **Test.** `ObjectStorageFaultTest.cancelsAnExportWhoseNameAnotherClusterHasTaken`.
- **The same run** checked the [leases of copies](running-copy-outlives-export.md). Of about 70 names, five had a changed export or a manifest without parts before them, and none with them.
